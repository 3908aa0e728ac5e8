# A rebooted or new node serves expired blobs

- **Bug:** 5012
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestANodeThatHasNotSeenAStallRefusesABlockOnTime`

**How it shows.** The chain stalls for five minutes. A node that rebooted meanwhile, or whose machine is new, serves the earlier blobs for five minutes past their window. The bytes are right.

**Cause.** A node refuses a block only once its own monotonic clock, or the chain's uptime, shows that the window has passed. Neither covers a stall that it has not seen.

**Failed attempt.** A rebooted node counted the time since its last record by the wall clock. It was then on time, but `TestNoFaultOfTheClocksHasABlockRefusedEarly` saw a block refused after 54 minutes of its hour, when the clock had stepped. A new machine gained nothing. To serve right bytes late is the smaller harm, so it was taken back.

**Suggested fix, untried.** Take the start of the window from a third of the validators. A follower is not connected to so many, so that needs a new signed statement, and a new version. After a reboot of all machines [no rule is on time](../on-time.md) and also never early.

**Weighed, and not built.** Such a node could answer 503 for a block that is past its date and whose age it cannot prove. But those blocks are always the first of its range. A reader that starts at `earliest_height` would wait until that block
is deleted, resume at the next, and never get further. To move `earliest_height` past them is to call them expired, which is the failed attempt again.
