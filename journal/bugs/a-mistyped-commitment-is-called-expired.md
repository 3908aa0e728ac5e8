# A mistyped commitment is called expired

- **Bug:** 6106
- **State:** partly fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAMistypedCommitmentIsNotCalledExpired`, `TestAnExpiredOutlineOfVersion3HasWholeCommitments`, `TestAMistypedCommitmentIsNotCalledExpiredBeforeVersion3`

**How it shows.** A commitment with a wrong last digit gets 404 while the true one's blob is kept, and 410 after that has expired.

**Cause.** The trace of an expired blob keeps only the first 20 bytes of its commitment. No two real commitments share those, but a mistyped one does.

**Fix.** From [version 3](../version-3.md) on, nodes keep the other 12 bytes too, as the blob's tail. The header commits to the tails, so a node that syncs expired headers checks them.

**Cost.** 44 bytes for good for each blob, in place of 32, and 32 more in each header.

**What is left.** Of earlier blocks those bytes are gone at every node, so nothing can tell the two commitments apart.
Clients and proxies still fetch only the traces. So a proxy answers 503, and not 404, for a pointer with such a commitment at an expired height that its archive lacks.
