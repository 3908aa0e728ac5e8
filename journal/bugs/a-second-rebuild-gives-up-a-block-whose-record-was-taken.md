# A second rebuild gave up an older block whose record a skipped one had taken

- **Bug:** 422
- **State:** fixed
- **Found by:** a tester of the core, as a suspicion that the work on bug 420 confirmed
- **Tests:** `TestASecondRebuildKeepsAnOlderBlockWhoseRecordASkippedOneHasTaken`

**How it showed.** Only in a test of the store. A keeper skipped block 3 in a jump to block 50, which had the same bytes, and later jumped again. It lost its index and the entry of block 50. A peer repaired block 3, but none had block 50.
The index was lost once more, and block 50 counted as skipped, so its place would get 410.

**Cause.** The lost entry was the one that said which blocks were skipped, so the first rebuild gave the record to both blocks. The repair wrote that guess into an entry for block 3. To the second rebuild the record then belonged to block 3 alone.
A rebuild also believed its own guess for an earlier gap, which did the same if a repaired block lay between a skipped one and block 50.

**Fix.** A guess takes no record from another block. When an older block gets its certificate back, those of its blobs that another held block has too move to its shelf, before its entry is written. And a rebuild counts a record as taken only by a block that has an entry.

**An attempt that failed.** A block also counted as held if all its blobs were found, in anybody's records, and no entry said that it was skipped. That brought bug 217 back:
with the entry of a jump's first block lost, a skipped block that repeated a held one was reported as damaged, for a certificate that the node never had.

**Cost.** Such a repair writes a second copy of each repeated blob. The format stays. The doubt that bug 217 left is a little wider: if the entry of a jump's first block is lost, a skipped block also counts as held, and gets 503 until it is repaired,
if it repeats one whose entry is lost in another gap or whose blob has moved to a shelf. Entries that an earlier version wrote from a guess are still believed.
