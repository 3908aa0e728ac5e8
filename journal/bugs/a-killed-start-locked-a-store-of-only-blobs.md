# A killed start locked a store that had only its blobs

- **Bug:** 7402
- **State:** fixed
- **Found by:** a model that tested the store's fixes
- **Tests:** `TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly`, `TestAStoreOfOnlyBlobsLosesNoneWhereverItsFirstStartIsKilled`

**How it showed.** An archive lost its label, index and catalog, and its next start was killed. Every later start refused the store.

**Cause.** A store without a label is admitted if it has only blobs. The start made the new index before the label, and so left one that had more than blobs and still named no chain.

**Failed attempt.** Such a store got its label first. It then started, but the missing label is what has a start set the blobs aside although it is not told to keep them.
So an archive that had lost that setting too would have lost its blobs, and it was taken back.

**Fix.** Before it makes the index, such a start sets the blobs aside and then writes the label. The second test kills it at every write.
To remove the old `witness` first would have left the kills that come while the index is half made.

**Cost.** An archive copies those blobs twice, to the same file. A store that was locked before this fix stays so until its empty `index/` is removed.
