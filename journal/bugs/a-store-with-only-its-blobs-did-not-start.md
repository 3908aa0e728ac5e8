# A store that had only its blobs left did not start

- **Bug:** 7182
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAStoreThatHasOnlyItsBlobsLeftStartsAndLosesNone`

**How it showed.** A node that had lost its label, its index and its whole catalog stayed down until its store was moved away. An archive then never served those blobs again.

**Cause.** The fix of [bug 61](a-foreign-store-was-taken-over.md) refused every store that it could not identify, since a start would have deleted the blobs.

**Fix.** Blobs can now be [set aside and adopted](an-archive-deleted-blobs-that-no-catalog-described.md), so such a store starts. Without a label it sets them aside whatever its settings say.
A store with an index or a catalog that cannot be read is still refused, since it may be another chain's. So is one with shelves, unless it is an archive, since those would be pruned.

**Cost.** An ordinary node that has lost its label and its index may get a folder `unclaimed`, which the operator deletes.
