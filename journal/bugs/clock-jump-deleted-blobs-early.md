# After a jump of the clocks, blobs were deleted before their expires_at

- **Bug:** 13
- **State:** partly fixed
- **Found by:** an independent review of the API
- **Tests:** `TestJumpsOfTheClocksExpireNothingBeforeItsDate`, `TestHowManyBlocksAWindowLasts`, `TestSmallJumpsBeyondTheMarginExpireNothingBeforeItsDate`, `TestBlocksFromTheFutureOutlastTheirDatesOnceTheClocksAreRight`, `TestABlobSavedWhileTheClocksWereAheadOutlastsItsReceipt`, `TestNoWallClockTakesMoreThanTheMarginFromARunningChain`, `TestMoreJumpsThanTheMarginHasIntervalsExpireNothingBeforeItsDate`, `TestAReceiptIsDatedRightWhileAQuorumsClocksAreAhead`
- **Known issue:** A blob can expire before its `expires_at` if it was saved while a quorum's clocks were ahead, and they stay so or were ahead by over a tenth of the window. It can too if their clocks make thousands of small jumps ahead in one window, while they restart hundreds of times. A window under 800 intervals has no margin, so there one such jump, or a proposer's false date, can take a second or two.

**How it showed.** With 100 s of retention, the validators restarted an hour ahead. A blob from before got 410 17 s before its `expires_at`, and one from after 3,599 s before.

**Cause.** A jump counted as elapsed time, up to an hour. Uptime, which leaves most of a jump out, had to reach only nine tenths of the window, and took ten intervals from each jump. A step back counted as nothing, although it shows that the dates before it were ahead.

**Fix.** Uptime counts no more than the headers vouch for, and must exceed the whole window and a margin of an eightieth.

- A step of over ten intervals adds one, which is about the real time of any step. A shorter one adds two at most, so a jump of ten gains one interval where it gained nine.
- When block time is set back, uptime stands still for as long. The header's `pause` says for how much longer. So all blocks wait, and still expire in order. Waiting for each block's own date would have let later blocks go first, which the store's search and sync's proof of pruning do not allow for.

Three things remain.

- **Clocks that stay ahead. No fix is possible.** A run in which they are an hour ahead is, to every validator, the same as a run an hour later. So a chain that ever deletes anything deletes that blob as soon, and an hour before the date.
- **Clocks that were further ahead than the longest pause,** a tenth of the window. Some limit there must be. A node's range has no hole (B3), so keeping one block from the next century until its date keeps all later ones too, and storage never levels off (D7). The tenth is a choice: it covers any time zone and a wrong day, and fits the disk that the runbook asks for.
- **More small jumps than the margin covers.** A jump of one interval is, in the headers, the same as a block that is a little late, so no rule on headers can remove this. It takes over 9,700 jumps in 18 days, or 1,900 beside a drift of 1%. On a running chain a node follows about nine in its first hour and then one an hour, so it also takes hundreds of restarts.
  Counting every step of over two intervals as one was built too. It left that bound where it is, and nearly doubled what liars add to the disk ([bug 157](blobs-outlive-their-window.md)). Not built: validators that vouch for each step by their monotonic clocks, which would make a prevote depend on when each saw the parent.

**Cost.** Disk, and a later refusal: that is [bug 157](blobs-outlive-their-window.md). Format: the rule for a header's `uptime` has changed. A header in a pause has eight bytes more, and its JSON has `pause_ms`. The store's state and the catalog's slots have room for it.
