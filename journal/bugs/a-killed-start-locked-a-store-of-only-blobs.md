# A killed start locked a store that had only its blobs

- **Bug:** 7402
- **State:** fixed
- **Found by:** a model that tested the store's fixes
- **Tests:** `TestAStoreOfOnlyBlobsStartsAfterItsFirstStartHasEndedEarly`

**How it showed.** An archive lost its label, index and catalog, and its next start was killed. Every later start refused the store.

**Cause.** A store without a label is admitted if it has only blobs. The start made the new index before the label, and so left one that had more than blobs and still named no chain.

**Fix.** Such a store gets its label first.

**Cost.** None. A store that is already in that state starts once its empty `index/` is removed.
