# After a jump of the clocks, blobs were deleted before their expires_at

- **Bug:** 13
- **State:** partly fixed
- **Found by:** an independent review of the API
- **Tests:** `TestJumpsOfTheClocksExpireNothingBeforeItsDate`, `TestHowManyBlocksAWindowLasts`, `TestSmallJumpsBeyondTheMarginExpireNothingBeforeItsDate`, `TestAReceiptIsDatedRightWhileAQuorumsClocksAreAhead`
- **Known issue:** A blob can expire before its `expires_at` if it was saved while a quorum's clocks were ahead, or if they later jump ahead in steps of at most ten intervals that add up to more than the margin (5.4 hours of 18 days; nothing for a window under 800 intervals).

**How it showed.** With 100 s of retention, the validators restarted an hour ahead. A blob from before got 410 17 s before its `expires_at`, and one from after 3,599 s before.

**Cause.** A jump counted as elapsed time, up to an hour. Uptime, which leaves most of a jump out, had to reach only nine tenths of the window, and took ten intervals from each jump.

**Fix.** Uptime must exceed the whole window and a margin of an eightieth. A step of over ten intervals now adds one interval to it, which is about the real time of any step.

Two things remain. A receipt that is issued while a quorum's clocks are ahead has their date. While they stay ahead no design can mend that: a run in which the clocks are an hour ahead is, to every validator, the same as a run an hour later, so a chain that ever deletes anything deletes that blob as soon, and an hour before the date. Once they are corrected the headers show it, so that case has a fix left to try: also wait, up to some cap, until the tip's own date has passed the block's. It was not built, because later blocks would then expire before earlier ones, which the store's search and the checker do not allow for. And a jump of at most ten intervals is, in the headers, the same as a slow round. Such jumps come out of the margin, and beyond it they shorten the window. A lower limit or a wider margin would move that bound, at the price of disk. That too is left to try: counting at most two intervals for a step would cut what a jump of ten gains from nine to one. Counting blocks alone does not remove it, since a jump earns the credit for as many quick blocks.

**Cost.** Disk: with 18 days a blob is held for 5.4 hours more, which is 1.25%, and an outage now prolongs the window by its length. So blobs are on disk for up to 7.4 hours past the window, where the documents promised two. Format: the rule for a header's `uptime` has changed.
