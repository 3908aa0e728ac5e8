# Celestia's `blob.Get` served another writer's blob

- **Bug:** 7263
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnotherWritersBlobIsNotServedUnderMyCommitment`, `TestGetFindsTheTrueBlobAmongThoseOfOneSubmit`, `TestTheCommitmentOfOneShareIsCelestias`, `TestACommitmentIsOverSubtreesOfTheRightSizes`, `TestAnotherWritersBlobIsNotServedUnderTheSHA256OfAMerkleNodesSize`

**How it showed.** Another writer put other data under a blob's commitment, earlier in the same block. `blob.Get` returned that data.

**Cause.** Barge keeps the commitment that a writer sends, and served the first blob that had it.

**Failed attempt.** Comparing all that have it, serving the one whose SHA-256 it is, and otherwise failing. That let a later blob change or stop the read too ([bug 7460](a-later-blob-changed-celestias-get.md)), and was undone.

**Fix.** It serves the first blob whose commitment by Celestia's rules it is, or else the first whose SHA-256 it is, or else the one data that all claimants have. If theirs differ, it fails, and names `blob.GetAll`.
Celestia's library was not available, so Barge computes that commitment itself. It matches one known value, for a blob of one share. For longer blobs and for signers it was checked only against a second model-written computation, and not against Celestia's programs. A later try to add its library, `go-square`, to the module `test/rollups` failed too: the module proxy refused it.

Data of 65 or 91 bytes gets no credit for its SHA-256, since a Merkle root is the SHA-256 of such bytes. So even if the computation is wrong for some blob, no rival's data is served.

**A fix that was not enough.** Serving the first of the unproved claimants never failed, but gave a rival's data under a made-up commitment.

**Cost.** A writer of the namespace can block `blob.Get` of a commitment that proves nothing. `blob.Get` hashes the blob twice, and reads its frame twice. It now stops at a true blob, where it used to read the whole block.
