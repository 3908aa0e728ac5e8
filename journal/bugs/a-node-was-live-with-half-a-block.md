# A node was live with half of a large block

- **Bug:** 10101
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestABlockBelowABaseCountsUntilItIsWholeOrLost`, `TestANewNodeIsNotLiveWhileTheOnlySoundCopyOfABlobIsAway`, `TestABlockThatEveryNodeLacksIsLostAndKeepsNoneOutOfService`

**How it showed.** Three validators got new disks, and the fourth was stopped while they fetched a large block. Ten seconds later all three were `live`. The fourth disk was replaced, and no node had 320 of 480 confirmed blobs.

**Cause.** The collector hands on what it has of a block after a trial. The store then holds the block as damaged, and owes it no longer. The state looked only at the debt, and at what a survey had found.

**Fix.** [One value](../wholeness.md) counts every block that is on record as damaged.

**Cost.** See there.

**Found on the way.** A sender that lacked a large block's first rows was not asked for the others until its next sweep, which came only after the collector had given up.
