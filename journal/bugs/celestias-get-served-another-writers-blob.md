# Celestia's `blob.Get` served another writer's blob

- **Bug:** 7263
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnotherWritersBlobIsNotServedUnderMyCommitment`, `TestGetFindsTheTrueBlobAmongThoseOfOneSubmit`, `TestTheCommitmentOfOneShareIsCelestias`, `TestACommitmentIsOverSubtreesOfTheRightSizes`, `TestAnotherWritersBlobIsNotServedUnderTheSHA256OfAMerkleNodesSize`

**How it showed.** Another writer put other data under a blob's commitment, earlier in the same block. `blob.Get` returned that data.

**Cause.** Barge keeps the commitment that a writer sends, and served the first blob that had it.

**Failed attempt.** Comparing all that have it, serving the one whose SHA-256 it is, and otherwise failing. That let a later blob change or stop the read too ([bug 7460](a-later-blob-changed-celestias-get.md)), and was undone.

**Fix.** It serves the first blob whose commitment by Celestia's rules it is, or else the first whose SHA-256 it is, or else the first. It never fails for a rival.
Celestia's library was not available, so Barge computes that commitment itself. It matches one known value, for a blob of one share. For longer blobs and for signers it was checked only against a second model-written computation, and not against Celestia's programs.

**What is left.** Data of 65 or 91 bytes gets no credit for its SHA-256, since a Merkle root is the SHA-256 of such bytes. So if the computation is wrong for some blob, the first one wins as before, and bug 7460 cannot come back. A writer that sends no commitment for a blob of those sizes is still exposed. That rule can go once longer blobs have been checked against Celestia's programs.
So is a writer that makes up its commitment, which nothing tells from a rival.

**Cost.** `blob.Get` hashes the blob twice, and reads its frame twice. It now stops at a true blob, where it used to read the whole block.
