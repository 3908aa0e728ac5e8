# A full disk forgot what it had pruned

- **Bug:** 158
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestWhatAFullDiskGaveUpStaysExpiredUnderTheOldWindow`, `TestAFullDiskRecordsAShorterWindowBeforeAnyBlobGoes`, `TestAFullDiskThatCopiesOnWriteForgetsNothingInAPowerCut`
- **Known issue:** If a full file system that copies on write is pruned to a shorter window, the node crashes amid that, and it is then given its longer window again, it says 503 and not 410 for the blobs that it has deleted, unless a peer still has them.

**How it showed.** [storage.md](../../docs/storage.md#retention) admitted it. In the test the store called such a blob damaged.

**Cause.** A full disk has no room to record a new `earliest`, so the blobs went first. Afterwards they looked like segments that were lost, which must be repaired.

**Fix.** The label has a place for a *cut*: a tip and a shorter window. It is overwritten in place, and synced, before the first segment goes. A store at that tip applies that window too, whatever its options say.
The cut is cleared once the index has recorded the new bounds. It names the tip by its hash, so a label from elsewhere deletes nothing.

A file system that copies on write may refuse even that write. The cut then follows the deletion. A crash between the two still gives 503 for 410, and never wrong bytes. A spare file that is deleted first could make room for the cut, which has not been tried.

**Cost.** The label grows by 40 bytes, in store format 5. A `barge prune` that fails after it has written the cut still takes effect at the next start.
