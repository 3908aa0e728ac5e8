# The runbook's backup lacked the attestations

- **Bug:** 7060
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheRunbooksBackupHasLinkedKeysAndAttestations`

**How it showed.** A restored archive served its old blobs, but could never prove them again. Other nodes had pruned those attestations, and the keys that signed them were erased.

**Cause.** The scripts copied only `data/store`.

**Fix.** They also copy the attestations, the evidence and the abandoned blobs to `proofs`. A restore brings the attestations back, and replaces none. It leaves the rest in the backup, since a fork's file would stop the node.
Moving the attestations into the store would have mended old scripts too, but needs a migration that fails across volumes.

**Cost.** The first backup keeps the node stopped while it copies the attestations.
