# A pause erased every age that a node had noted

- **Bug:** 1202
- **State:** fixed
- **Found by:** the black box, as reads that fell short of B5
- **Tests:** `TestAPauseKeepsNoBlockWhoseOwnDateIsRight`, `TestProposersThatDateBlocksBackDelayNoRefusal`, `TestALongPauseDoesNotGrowTheRecord`, `TestABlockFromTheFutureIsNotRefusedBeforeItsDate`

**How it showed.** After wrong clocks, every node went on serving blobs that had expired by W3, for the whole pause: 298 to 5,378 reads in a run. We had put that down to ages that no node could know.

**Cause.** The nodes had known them. At any paused tip they dropped all their notes, since some blocks then have receipts from the future, which a second jump would make seem over. That also dropped the ages of blocks with right dates.
So a single proposer that dated its blocks back by a second could turn [refusing on time](../on-time.md) off everywhere.

**Fix.** The notes stay. Each remembers the earliest date that a paused tip has implied for it, and counts on from there by the monotonic clock. A block is refused only when its receipts are over by that date too.

**Cost.** A node that sees a paused tip while it catches up reckons the date too early, and refuses late by its lag.

**Checked.** The black box ran seed 4035 with `proxy`, `squall`, `clocks`, `squall` and `reboot`, once on each build, on three cores that were at times short of CPU. Without the fix 687 reads fell short of B5, and with it none.
