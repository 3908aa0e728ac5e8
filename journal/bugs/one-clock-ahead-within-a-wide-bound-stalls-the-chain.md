# One clock that was ahead, within a wide bound, stalled the chain

- **Bug:** 6050
- **State:** fixed
- **Found by:** a model that tested wrong clocks
- **Tests:** `TestOneClockAheadWithinAWideBoundStallsNobody`

**How it showed.** The clock bound is 30 s, and one validator of four is 25 s ahead. After each of its turns no block came for 25 s, and 60 of 63 posts got 503.

**Cause.** Validators accept a date up to the bound ahead. The next proposer waited until its own clock had reached that date.

**Fix.** If the last block is dated over a second ahead of its clock, a proposer seals one interval after that commit, with the earliest valid date. It does so only if that date is within the bound. Which blocks are valid has not changed, nor has anything under the default bound.

**Cost.** Such blocks come once an interval, also with the eager pace. Their dates hardly advance, so blobs expire later while that clock is ahead. Where shares are reserved, posts beyond theirs may still wait for the clock.
