# A rebuild deleted an index that had more than the catalog

- **Bug:** 6252
- **State:** fixed
- **Found by:** a model that read all that deletes or overwrites a file
- **Tests:** `TestAnArchiveKeepsADiscardedIndexUnlessItsCatalogWasWhole`

**How it showed.** In a test of the store, an archive had a damaged index and a damaged entry of the catalog. The rebuild ended by deleting `index.damaged`, which had the only other copy of that block's certificate.

**Cause.** A finished rebuild was taken for a complete one.

**Fix.** If an entry is missing, or blobs follow the last one, a node that keeps more than its peers moves the old index to `unclaimed/`. Only the operator removes that.

**Cost.** The room of one index, also when those blobs were only staged. No command reads it.
