# After a jump of the clocks, blobs were deleted before their expires_at

- **Bug:** 13
- **State:** partly fixed
- **Found by:** an independent review of the API
- **Tests:** `TestJumpsOfTheClocksExpireNothingBeforeItsDate`, `TestHowManyBlocksAWindowLasts`, `TestSmallJumpsBeyondTheMarginExpireNothingBeforeItsDate`, `TestBlocksFromTheFutureOutlastTheirDatesOnceTheClocksAreRight`, `TestABlobSavedWhileTheClocksWereAheadOutlastsItsReceipt`, `TestNoWallClockTakesMoreThanTheMarginFromARunningChain`, `TestMoreJumpsThanTheMarginHasIntervalsExpireNothingBeforeItsDate`, `TestRestartsWithClocksThatCreepAheadExpireNothingBeforeItsDate`, `TestRightClocksWaitForTheStopwatchOnlyAfterAStart`, `TestJumpsExpireNothingBeforeItsDateInAWindowThatHasNoMargin`, `TestAReceiptIsDatedRightWhileAQuorumsClocksAreAhead`
- **Known issue:** A blob can expire before its `expires_at` if it was saved while a quorum's clocks were ahead, and they stay so or were ahead by over a tenth of the window. A test network's window of under 250 intervals has no margin, so there small jumps of the clocks, or a proposer's false date, can take up to 1% of it and 3.5 s.

**How it showed.** With 100 s of retention, the validators restarted an hour ahead. A blob from before got 410 17 s before its `expires_at`, and one from after 3,599 s before.

**Cause.** A jump counted as elapsed time, up to an hour. Uptime, which leaves most of a jump out, had to reach only nine tenths of the window, and took ten intervals from each jump. A step back counted as nothing, although it shows that the dates before it were ahead.

**Fix.** Uptime counts no more than the headers vouch for, and must exceed the whole window and a margin of a ninety-ninth and a few seconds.

- A step of over ten intervals adds one, which is about the real time of any step. A shorter one adds two at most, so a jump of ten gains one interval where it gained nine.
- When block time is set back, uptime stands still for as long. The header's `pause` says for how much longer. So all blocks wait, and still expire in order. Waiting for each block's own date would have let later blocks go first, which the store's search and sync's proof of pruning do not allow for.
- A jump of one interval is, in the headers, the same as a block that is a little late, and a node takes its wall clock's word whenever it starts. So many restarts with clocks that crept ahead used up any margin.
  A validator now prevotes a fresh header only once the uptime that it adds has passed on its monotonic clock. It keeps at most 3 s in hand, and has none after a start.
  So no validator's allowance is ever ahead of what an honest one had before, plus the time since, and each block needs an honest prevote.
  The test of a thousand jumps used to judge headers alone, which no rule on headers can pass. It now makes the same jumps in the same window under that check, with and without a restart at each.

Three things remain.

- **Clocks that stay ahead. No fix is possible.** A run in which they are an hour ahead is, to every validator, the same as a run an hour later. So a chain that ever deletes anything deletes that blob as soon, and an hour before the date.
- **Clocks that were further ahead than the longest pause,** a tenth of the window. Some limit there must be. A node's range has no hole (B3), so keeping one block from the next century until its date keeps all later ones too, and storage never levels off (D7). The tenth is a choice: it covers any time zone and a wrong day, and fits the disk that the runbook asks for.
- **A window of under 250 intervals, or of only a hundred or two clock bounds.** Giving it the whole margin was built, and mends it. But 3.5 s more make a window of three blocks twice as long. Three of the simulator's scripted faults then no longer reached
  their rebase or the pruning edge, and its random ones would reach them less often. That was undone: the tests' reach guards every real window, and this guards none.

**Cost.** Disk, and a later refusal: that is [bug 157](blobs-outlive-their-window.md). A validator that has just started or caught up prevotes late for a minute or two, by about the time that a block takes to commit, which slows the chain while the quorum needs it, and can cost a height its first two rounds ([bug 224](the-stopwatch-held-up-long-intervals.md)). Format: the rule for a header's `uptime` has changed. A header in a pause has eight bytes more, and its JSON has `pause_ms`. The store's state and the catalog's slots have room for it.
