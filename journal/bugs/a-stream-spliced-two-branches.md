# A stream spliced two branches, and skipped saved blobs

- **Bug:** 312
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestAStreamEndsOnceItsBlocksAreGivenUp`, `TestAStreamGoesOnThroughAnOrderThatKeepsItsBlocks`

**How it showed.** `barge watch` had reached block 85 when the blocks above 1 were given up. It went on at the new chain's 86, and never yielded five blobs that were saved at 5 to 9, with no error.

**Cause.** `Blocks` checked each block's height and certificate, but not its parent.

**Fix.** Each block must name the one before. If a block that the client [believes](a-given-up-block-confirmed-a-post.md) does not, the stream ends with `ErrGivenUp`. It also ends so once a later era has a block at or below its height, and does not wait for the new branch to grow as long as the old. The runbook now names the readers.

**Cost.** One more error that a reader must expect.
