# A new archive did not start from a keeper that had jumped

- **Bug:** 203
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestANewArchiveStartsFromAKeeperThatHasFilledInAllThatItSkipped`, `TestAKeeperCountsAsFilledOnlyWithoutAGap`

**How it showed.** A keeper had jumped once, had filled in what it skipped, and served block 1. A new archive stayed at height 0, and said that every peer had pruned that block.

**Cause.** A node hid its older blocks from a new archive, which cannot jump over a gap among them, even if there was no gap.

**Fix.** It hides them only while some are lacking.

**Cost.** None.
