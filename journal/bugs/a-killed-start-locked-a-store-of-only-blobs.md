# A killed start locked a store that had only its blobs

- **Bug:** 7402
- **State:** open
- **Found by:** a model that tested the store's fixes
- **Tests:** `TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly`

**How it showed.** An archive lost its label, index and catalog, and its next start was killed. Every later start refused the store.

**Cause.** A store without a label is admitted if it has only blobs. The start made the new index before the label, and so left one that had more than blobs and still named no chain.

**Failed attempt.** Such a store got its label first. It then started, but the missing label is what has a start set the blobs aside although it is not told to keep them.
So an archive that had lost that setting too would have lost its blobs, and it was taken back.

**Left to try.** Set the blobs aside before the label is written, or admit an index that has no batch.
