# A later blob changed Celestia's `blob.Get`

- **Bug:** 7460
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestNoLaterBlobChangesWhatACommitmentMeans`

**How it showed.** Another writer made `blob.Get` serve its own data under an honest blob's commitment, or fail, from a later place in the block. The read also took twice as long.

**Cause.** An attempt at [bug 7263](celestias-get-served-another-writers-blob.md) preferred the blob whose SHA-256 is the commitment. Celestia's is a Merkle root, and so the SHA-256 of bytes that anybody can compute.

**Fix.** That attempt is undone. The first blob wins again.

**Cost.** Bug 7263 was open again until its own fix.
