# An archive that began after block 1 could not be refilled from its twin

- **Bug:** 82
- **State:** fixed
- **Found by:** an independent review of the core
- **Tests:** `TestAnEmptyDiskGetsTheOldestBlocksThatAnyPeerHasWheneverThatComes`, `TestANewArchiveGathersItsBlocksFromSeveralThatHaveGaps`, `TestAnArchiveDoesNotBeginWhereAnOrdinaryContactDoes`

**How it showed.** Two archives were switched on when the chain was older than its window. One got a new disk, and stayed at height 0 beside its twin.

**Cause.** An archive never jumped, even on an empty disk.

**Fix.** An empty archive jumps once an archive among its contacts has shown that it began late, and then fetches the older blocks as a keeper does ([bug 63](a-keeper-fetched-only-the-chains-window.md)). It never jumps beside ordinary nodes alone, nor once it holds a block.

**Cost.** A reply says whether its sender is an archive.
