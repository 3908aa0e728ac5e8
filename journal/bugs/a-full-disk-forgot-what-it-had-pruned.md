# A full disk forgot what it had pruned

- **Bug:** 158
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestWhatAFullDiskGaveUpStaysExpiredUnderTheOldWindow`, `TestAFullDiskRecordsAShorterWindowBeforeAnyBlobGoes`, `TestAFullDiskThatCopiesOnWriteGivesUpItsSpareFileToRecordTheCut`, `TestAFullDiskThatCopiesOnWriteForgetsNothingInAPowerCut`, `TestATallyExpiresAllThatWasDeletedAndNothingElse`, `TestFilesOfTheTallyThatAreLostExpireNothing`, `TestADiskThatAllowsOnlyDeletionsRemembersASecondShorterWindow`, `TestADiskThatCanRecordNoShorterWindowDeletesNothingForIt`

**How it showed.** [storage.md](../../docs/storage.md#retention) admitted it. In the test the store called such a blob damaged.

**Cause.** A full disk has no room to record a new `earliest`, so the blobs went first. Afterwards they looked like segments that were lost, which must be repaired.

**Fix.** The label has a place for a *cut*: a tip and a shorter window. It is overwritten in place, and synced, before the first segment goes. A store at that tip applies that window too, whatever its options say.
The cut is cleared once the index has recorded the new bounds. It names the tip by its hash, so a label from elsewhere deletes nothing.

A file system that copies on write may refuse even that write. So a store with a longer window keeps a `spare` file of 1 MiB, deletes that, and writes the cut again.

If the disk still refuses, because another program has taken the room, the cut is recorded by deletions alone. The *tally* has 128 empty files for a cut, one for each bit of the window and of the start of the tip's hash.
The hash is set last and cleared first, so neither a crash nor a lost file makes a cut that was not meant. To take missing segments for a cut would have let one lost file expire all before it.
All this was tested on a model of such a disk, and on no real one.

At first the tally held one cut, and a cut that found no place in it followed the deletion. It now holds three, and is made again by each start that has room.
If a cut has no place even there, no blob is deleted, and `barge prune` says why. So every blob that goes has a record first.

**Cost.** The label grows by 40 bytes, in store format 5, and a keeper or archive takes 1 MiB and 384 empty files more. A store without a tally gets one at its next start, so the format stays.
On a disk that refuses even an overwrite, and has no tally or has been pruned to three windows with no start between, the operator must free a little room by other means first. A `barge prune` that fails after it has written the cut still takes effect at the next start.
