# A flipped bit in the reserve costs an archive a block

- **Bug:** 3206
- **State:** fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestAFlippedBitInTheReserveCostsAnArchiveNoBlock`, `TestEitherFileOfABatchRepairsTheOther`

**How it shows.** An archive waits before a block that is rotten everywhere, and keeps the later ones in its reserve. A bit flips there. The archive is then down while its peers prune. That block is gone, though they served it after the flip.

**Cause.** The reserve has one copy, and nothing checks it while the node runs.

**Fix.** Each batch is written to two files. Either fills the blocks in, and a start writes a damaged one again from its twin.
A scrub would have left the time between its passes, and would need peers that still have the block.

**Cost.** The reserve takes twice the room and twice the fsyncs, and only while a node stands before a block that no peer can send. A batch of an earlier release has one copy.
