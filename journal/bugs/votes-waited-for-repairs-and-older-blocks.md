# Votes waited for repairs and older blocks

- **Bug:** 12405
- **State:** fixed
- **Found by:** a model that reviewed the design
- **Tests:** `TestACommitDoesNotWaitForTheBytesOfAnArchivesOlderBlocks`, `TestARepairLooksForMoreDamageAsFarAsTheNextBlobOnEitherSide`

**How it showed.** By reading, and then in a test: a commit waited for as long as an archive's write of older blocks did.

**Cause.** Without cold folders, the loop wrote repairs itself. An archive wrote its older blocks under the lock of commits. One write took any number of blocks, and could be held back by the index's compactions with that lock.

**Fix.** Every repair goes through the background writer. The bytes of all skipped blocks are written before the lock is taken. A write waits for the index first, and then takes the lock for 256 blocks at most.

**Cost.** Two more syncs for each 256 blocks of a larger write.

**Limit.** The lock is still held while those blocks' entries are synced, and while a repair writes to the fast disk.
