# Celestia's `blob.Get` served another writer's blob

- **Bug:** 7263
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnotherWritersBlobIsNotServedUnderMyCommitment`

**How it showed.** Another writer put other data under a blob's commitment, earlier in the same block. `blob.Get` returned that data.

**Cause.** Barge keeps the commitment that a writer sends, and served the first blob that had it.

**Fix.** The read compares all that have it. If they differ, it serves the one whose SHA-256 it is, and otherwise fails and names `blob.GetAll`.
Computing Celestia's commitment would settle every case. That is untried, since its library was not available to build or to check against.

**Cost.** `blob.Get` reads the block's frames up to twice. Another writer of the namespace can still make it fail, though not lie.
