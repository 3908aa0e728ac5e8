# A rebooted or new node serves expired blobs

- **Bug:** 5012
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestANodeThatHasNotSeenAStallRefusesABlockOnTime`, `TestANewNodeRefusesABlobOnTimeAfterAnOutageThatItMissed`, `TestLessThanAQuorumHasNoBlockRefusedEarly`, `TestWordsOnABranchThatWasGivenUpCountForNothing`, `TestABlockIsRefusedOnTimeThoughOverAThirdHaveMissedAStall`

**How it shows.** The chain stalls for five minutes. A node that rebooted meanwhile, or whose machine is new, serves the earlier blobs for five minutes past their window. The bytes are right.

**Cause.** A node refuses a block only once its own monotonic clock, or the chain's uptime, shows that the window has passed. Neither covers a stall that it has not seen.

**Failed attempt.** A rebooted node counted the time since its last record by the wall clock. It was then on time, but `TestNoFaultOfTheClocksHasABlockRefusedEarly` saw a block refused after 54 minutes of its hour, when the clock had stepped. A new machine gained nothing. To serve right bytes late is the smaller harm, so it was taken back.

**Second attempt: the validators' word.** Each validator states the ages of the blocks that it has noted, and a node takes the highest age that enough of them state.
The rule was built and run in virtual time, with four validators and a window of an hour, but no message carried it. The table says when a rebooted node then refused a block. A new one did the same.

| What happened | With over a third | With a quorum |
|---|---|---|
| A stall of five minutes, and a liar overstates | 5 s late | 5 s late |
| Two validators reboot in that stall | 5 s late | 305 s late |
| Two reboot, and a third is silent or reboots too | 305 s late | 305 s late |
| All wall clocks step five minutes ahead, and a liar overstates | 5 s late | 5 s late |
| The same, and one honest validator's monotonic clock steps too | **295 s early** | 5 s late |

With a third, one machine's wrong monotonic clock beside a liar gives every node an early 410, where today it misleads only that machine.
A quorum was never early, but is late whenever over a third of the validators have rebooted, which is itself a cause of stalls. After a reboot of all machines [no rule is on time](../on-time.md) and also never early.

**Fix.** From [version 3](../version-3.md) on, each header has its proposer's own first unexpired height. A node takes the highest that a quorum of proposers has passed, as far as the headers' dates allow it too. It never states a height that it was told.
With four validators, a window of an hour and a stall of five minutes, a rebooted or new node refuses a block 7 to 9 s late. Validators that keep blobs for longer now note ages too, or a third of them would silence the rest.

**Cost.** Eight bytes in a header. A node reads back up to eight headers for each validator at a review. Such a node is later than one that knows the age itself, by one more review and a lap of the proposers: three minutes with 18 days and 120 validators, which is worked out and not run.

**What is left.** If a third of the power has missed the stall too, or stays silent, the node is late as before. The table above shows why less than a quorum must not do. Chains at version 1 or 2 are as before.

**No version mends that.** If over a third has missed the stall, the rest is no quorum, so its word may be a liar's and one wrong clock's. Such a node then sees the same headers and the same dates as after a jump of the wall clocks, where it must not refuse.

**Weighed, and not built.** Such a node could answer 503 for a block that is past its date and whose age it cannot prove. But those blocks are always the first of its range. A reader that starts at `earliest_height` would wait until that block
is deleted, resume at the next, and never get further. To move `earliest_height` past them is to call them expired, which is the failed attempt again.
