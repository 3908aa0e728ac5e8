# Celestia's `blob.Get` served another writer's blob

- **Bug:** 7263
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnotherWritersBlobIsNotServedUnderMyCommitment`

**How it showed.** Another writer put other data under a blob's commitment, earlier in the same block. `blob.Get` returned that data.

**Cause.** Barge keeps the commitment that a writer sends, and served the first blob that had it.

**Failed attempt.** Comparing all that have it, serving the one whose SHA-256 it is, and otherwise failing. That let a later blob change or stop the read too ([bug 7460](a-later-blob-changed-celestias-get.md)), and was undone.

**Suggested fix, untried.** Compute Celestia's commitment, and prefer the first blob for which it is true. Its library was not available to build or to check against.
