# A second rebuild gives up an older block whose record a skipped one has taken

- **Bug:** 422
- **State:** open
- **Found by:** a tester of the core, as a suspicion that the work on bug 420 confirmed
- **Tests:** `TestASecondRebuildKeepsAnOlderBlockWhoseRecordASkippedOneHasTaken`
- **Known issue:** A node with `storage.keep` can give up an older block whose bytes it has, and answer 410 for its place until a peer sends it. That takes two rebuilds of the index, the loss of the catalog's entries from a block to which it once jumped through that one, and skipped blocks that repeat all of its blobs and are repaired in between. The bytes are still served by hash.

**How it shows.** A keeper skips block 3 in a jump to block 50, which has the same bytes, and later jumps again. It loses its index and the entry of block 50. A peer repairs block 3, but none has block 50.
The index is lost once more, and block 50 counts as skipped.

**Cause.** The lost entry was the one that said which blocks were skipped, so the first rebuild gives the record to both blocks. The repair writes that guess into an entry for block 3. To the second rebuild the record then belongs to block 3 alone.

**An attempt that failed.** A block also counted as held if all its blobs were found, in anybody's records, and no entry said that it was skipped. The test passed, but bug 217 came back after a single rebuild:
with the entry of a jump's first block lost, a skipped block that repeated a held one was reported as damaged, for a certificate that the node never had.

**Not tried.** An entry could say that its places are a guess, which changes the format. Or the repair of an older block without a certificate could move its blobs to its shelf, which doubles the disk that they take after a catalog is lost.
