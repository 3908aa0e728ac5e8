# A full disk forgot what it had pruned

- **Bug:** 158
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestWhatAFullDiskGaveUpStaysExpiredUnderTheOldWindow`, `TestAFullDiskRecordsAShorterWindowBeforeAnyBlobGoes`, `TestAFullDiskThatCopiesOnWriteGivesUpItsSpareFileToRecordTheCut`, `TestAFullDiskThatCopiesOnWriteForgetsNothingInAPowerCut`
- **Known issue:** If a full file system that copies on write is pruned to a shorter window and has no room even once the store has deleted its spare file, the node crashes amid that, and it is then given its longer window again, it says 503 and not 410 for the blobs that it has deleted, unless a peer still has them.

**How it showed.** [storage.md](../../docs/storage.md#retention) admitted it. In the test the store called such a blob damaged.

**Cause.** A full disk has no room to record a new `earliest`, so the blobs went first. Afterwards they looked like segments that were lost, which must be repaired.

**Fix.** The label has a place for a *cut*: a tip and a shorter window. It is overwritten in place, and synced, before the first segment goes. A store at that tip applies that window too, whatever its options say.
The cut is cleared once the index has recorded the new bounds. It names the tip by its hash, so a label from elsewhere deletes nothing.

A file system that copies on write may refuse even that write. So a store with a longer window keeps a `spare` file of 1 MiB, deletes that, and writes the cut again. This was tested on a model of such a disk, and on no real one.

**What is left.** If the disk still refuses, because another program has taken the room or a snapshot holds it, the cut follows the deletion. A crash between the two then gives 503 for 410, and never wrong bytes.
To delete nothing then would keep the node from ever starting. To take missing segments for a cut would let one lost file expire all before it.

**Cost.** The label grows by 40 bytes, in store format 5, and a keeper or archive takes 1 MiB more. A `barge prune` that fails after it has written the cut still takes effect at the next start.
