# After a jump of the clocks, blobs were deleted before their expires_at

- **Bug:** 13
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestJumpsOfTheClocksExpireNothingBeforeItsDate`, `TestHowManyBlocksAWindowLasts`, `TestSmallJumpsBeyondTheMarginExpireNothingBeforeItsDate`, `TestBlocksFromTheFutureOutlastTheirDatesOnceTheClocksAreRight`, `TestABlobSavedWhileTheClocksWereAheadOutlastsItsReceipt`, `TestNoWallClockTakesMoreThanTheMarginFromARunningChain`, `TestMoreJumpsThanTheMarginHasIntervalsExpireNothingBeforeItsDate`, `TestRestartsWithClocksThatCreepAheadExpireNothingBeforeItsDate`, `TestRightClocksWaitForTheStopwatchOnlyAfterAStart`, `TestJumpsExpireNothingBeforeItsDateInAShortWindow`, `TestClocksThatStayAheadMisdateAReceiptAndTakeNothingFromItsWindow`, `TestOneShortFaultOfTheClocksExpiresNothingBeforeItsDate`, `TestNoLeapThatIsCorrectedInATenthOfTheWindowExpiresAnythingBeforeItsDate`, `TestABlobSavedAfterALeapOfTheClocksOutlastsItsReceipt`, `TestOutagesShortenReceiptsOnlyIfLongAndOnlyForATenthOfTheWindow`, `TestADoubtedReceiptSettlesItsOwnPostAndNoLaterOne`, `TestAPayloadIsSavedAcrossTheEndOfADoubt`, `TestNoFaultOfTheClocksThatIsCorrectedExpiresAnythingBeforeItsDate`, `TestAFirstBlockFromTheFutureOutlastsItsReceipt`, `TestUptimeNeverOutrunsTheDatesOnReceipts`, `TestOnlyTheOperatorEndsAPauseAlsoWhenTheDisksAreNearlyFull`

**How it showed.** With 100 s of retention, the validators restarted an hour ahead. A blob from before got 410 17 s before its `expires_at`, and one from after 3,599 s before.

**Cause.** A jump counted as elapsed time, up to an hour. Uptime, which leaves most of a jump out, had to reach only nine tenths of the window, and took ten intervals from each jump. A step back counted as nothing, although it shows that the dates before it were ahead.

**Fix.** Uptime counts no more than the headers vouch for, and must exceed the whole window and a margin of a ninety-ninth and a few seconds.

- A step of over ten intervals adds one, which is about the real time of any step. A shorter one adds two at most, so a jump of ten gains one interval where it gained nine.
- When block time is set back, uptime stands still for as long. The header's `pause` says for how much longer. So all blocks wait, and still expire in order. Waiting for each block's own date would have let later blocks go first, which the store's search and sync's proof of pruning do not allow for.
- A jump of one interval is, in the headers, the same as a block that is a little late, and a node takes its wall clock's word whenever it starts. So many restarts with clocks that crept ahead used up any margin.
  A validator now prevotes a fresh header only once the uptime that it adds has passed on its monotonic clock. It keeps at most 3 s in hand, and has none after a start.
  So no validator's allowance is ever ahead of what an honest one had before, plus the time since, and each block needs an honest prevote.
  The test of a thousand jumps used to judge headers alone, which no rule on headers can pass. It now makes the same jumps in the same window under that check, with and without a restart at each.
- A window of under 250 intervals at first got no margin, so that the tests' windows of a few blocks stayed so short. Small jumps could take 1% of it and 3.5 s. Every window now has the whole margin.
  The tests that count blocks got a retention that is shorter by as much, and those that must reach the pruning edge stay away for as much longer. The random simulator still reaches that edge less often: in 34 of 153 seeds with short windows, where it was 47. `TestSeeds` therefore adds longer storms, of which about half reach it.
- One short fault of over a tenth of the window still beat the pause. A leap that far is now doubted, for a tenth of the window in uptime or until it is set back. The header's `doubt` has the last date before it, plus the uptime since, and receipts count from that.
  Blocks expire as before, so no disk holds more. The receipt's `doubted_ms` says how much was taken off, and package `client` judges its age by the block's own date, so a liar still cannot settle a post with an old one.

Three things remained after that; the last section says what became of them. The first two proofs take a receipt to promise a window from its block's date.

- **Clocks that stay ahead. No fix is possible.** A run in which they are an hour ahead is, to every validator, the same as a run an hour later. So a chain that ever deletes anything deletes that blob as soon, and an hour before the date.
  That holds too for clocks that are corrected only after the blob has gone.
- **Clocks that were further ahead than the longest pause,** a tenth of the window. Some limit there must be. Let the clocks be ahead by X, except for a moment in each window. Every blob then has to be kept for the window and X, so a disk must hold that many full blocks. With no limit on X storage never levels off (D7), in any design that goes on taking posts. One that refused them during a long pause would bound the disk, and stop the rollups for as long.
  The tenth is a choice: it covers any time zone and a wrong day, and fits the disk that the runbook asks for.
- **Corrected faults that the doubt misses. Open, and not impossible.** It ends after a tenth of the window. It does not add up leaps that are each under a tenth. It believes the first block, whose genesis may be old, and in any window five minutes or ten intervals, since a restart may take that long.
  Each of these could be widened, for more receipts that an outage shortens. Before the doubt, two fixes were tried on a chain with a window of an hour, whose clocks were 12 minutes ahead, or five hours, for one minute.
  - *A pause without a limit.* Nothing then expires early, but all blocks wait: at five hours a disk held 21,641 blocks, six windows. One minute with a wrong month would fill every disk and halt the chain, which is worse.
  - *A receipt that is dated by the uptime,* at most a tenth of the window ahead of it. That passed the test, and also the one for clocks that stay ahead. But it doubts every outage as it does a jump, and for good.
    Once outages add up to a tenth of the window, each receipt promises less than a window, and in the end it has run out when it is issued. Package `client` then refused honest receipts, and its tests failed. It must, or a liar could settle a post with an old one.

  If a receipt is to promise a whole window straight after any outage, no other date does better. A blob that is saved after an outage of X gets the same receipt as one that is saved after a jump of X. If that promises a window in the first run, the blob must be kept for the window and X in the second.
  The doubt gives this up, for a bounded time. A longer pause would cost disk, and only move the limit.
  One could also keep just the fault's blocks, below each node's range. That is not built, and the test, which expires blocks in order, would have to learn of it: every node, also a new one, would have to find, fetch, serve and mend them until their date, which may be in the next century, and a 410 could no longer be proved by a later block's expiry.
  A node that already has `storage.archive`, or a long enough `storage.keep`, does keep them.

A second reader checked these arguments, and had their premises stated.

In all three cases the blob lasts for a whole window of real time. What is wrong is the date on its receipt.

**Cost.** A short window lasts 1%, two intervals and three clock bounds longer. Disk, and a later refusal: that is [bug 157](blobs-outlive-their-window.md). A validator that has just started or caught up prevotes late for a minute or two, by about the time that a block takes to commit, which slows the chain while the quorum needs it, and can cost a height its first two rounds ([bug 224](the-stopwatch-held-up-long-intervals.md)). Format: the rule for a header's `uptime` has changed. A header in a pause has eight bytes more, and its JSON has `pause_ms`. The store's state and the catalog's slots have room for it.

The doubt costs this. After an outage of over a tenth of the window (43 hours of 18 days), receipts promise less by the outage's length, for a tenth of the window. After one of over a window they have run out when they are given, and no cache keeps those blobs. They are served for a whole window all the same.
The black box wants a whole window in every receipt. It has no outage that long, and would have to learn of the doubt for one.
The correction of clocks that were as far behind has the same effect, for up to two tenths. A header in doubt has 16 bytes more, and so have the store's state and each slot of the catalog. The store's format is 9, and stores of format 8 are refused. The protocol is /barge/6: a tester who attacked the fix showed that old and new nodes otherwise halt each other at the first leap, and that the explorer still showed the undoubted date.

## The pause has no limit

The second and third of those are fixed by [a pause for the whole lead of the receipts](../clocks.md#a-pause-for-the-whole-lead), with [a chain that refuses posts](../full-disks.md) before its disks fill.
The first, clocks that stay ahead for a blob's whole window, is in the fault model. Its test now asserts what does hold: a whole window of real time.

**Checked.** A model-written second reading followed the pause through repeated jumps, a doubt, a forged `ends_pause` and false claims of a full disk, and found no early expiry and no halt. The tests fail with a cap on the pause, and without the refusal of posts or either check by the validators.
