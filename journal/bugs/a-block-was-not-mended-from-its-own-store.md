# A damaged block was not mended from the same bytes in another block

- **Bug:** 332
- **State:** fixed
- **Found by:** a tester of the store
- **Tests:** `TestADamagedBlockIsRepairedFromAnotherWithTheSameBytesThoughNoPeerHasIt`, `TestTheSearchForSpareCopiesGoesRoundAllRunsAndTakesEverySingleBlockEachTime`

**How it showed.** The same bytes were in two blocks, and the newer record rotted at every validator. The read by hash was 503 for good, though the older block gave the bytes, and a new follower stood before the damaged block.
Posting the bytes in a third namespace mended neither the block nor the follower.

**Cause.** A repair took blobs only from peers' copies of the same height.

**Fix.** While any block is listed for repair, the node looks every 300 ms, off its loop, for other placements of those blocks' blobs, and writes back any that it can read. Each search takes all the blocks for which a reader has asked, and 64 of the others in turn.
A read waits 2 s for a repair, so it gets the bytes at its first try.

**Cost.** While damage lasts, a header and a lookup for each blob of those blocks. A blob is read only if it was committed more than once.
