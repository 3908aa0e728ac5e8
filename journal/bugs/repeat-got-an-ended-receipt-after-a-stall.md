# After a stall, a repeated post got a receipt that had run out

- **Bug:** 76
- **State:** fixed
- **Found by:** a long run of the simulator on other seeds
- **Tests:** `TestOnlyASteadyStreamOfBlocksShowsThatTheClockIsAhead`

**How it showed.** In two seeds, a repeat got a receipt from before the retry window.

**Cause.** A stall can end with two blocks that were dated before it. If those came within 4 s, a node took its own clock for wrong, and judged repeats by their dates.

**Fix.** The dates of the blocks must also span more than 4 s without a gap.

**Cost.** A node whose clock is far ahead may need a block or two more before it answers posts. The two seeds were not replayed, since other fixes have changed their paths.
