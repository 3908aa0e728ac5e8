# An archive that began after block 1 could not be refilled from its twin

- **Bug:** 82
- **State:** fixed
- **Found by:** an independent review of the core
- **Tests:** `TestAnEmptyDiskWaitsForItsContactsAndBeginsWhereTheOldestDoes`, `TestAnArchiveDoesNotBeginWhereAnOrdinaryContactDoes`

**How it showed.** Two archives were switched on when the chain was older than its window. One got a new disk, and stayed at height 0 beside its twin.

**Cause.** An archive never jumped, even on an empty disk.

**Fix.** An empty archive jumps to where the oldest archive among its contacts begins, once it has waited for them as a node with `storage.keep` does. It never begins where an ordinary node does, and never jumps once it holds a block.

**Cost.** A reply says whether its sender is an archive.
