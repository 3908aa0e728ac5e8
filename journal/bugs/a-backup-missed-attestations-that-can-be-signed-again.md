# A backup missed attestations that can be signed again

- **Bug:** 12909
- **State:** fixed
- **Found by:** `TestNoActionOfAnOperatorLosesABlobOrAKey`, three times in six runs on busy cores
- **Tests:** `TestABackupNamesNoSlotThatCanBeSignedAgain`

**How it showed.** A validator was restored from another node's store. Its next backup exited with 5, since one to four attestations of its earlier backup were gone. No release had the bug.

**Cause.** The fix of [12760](a-backup-exits-with-0-without-a-file-that-is-no-blob.md) took every slot that a node once had for a loss. But a node copies only what its peers have, and any other attestation by keys in office is signed when a client asks.

**Fix.** A single slot counts as lost only if its signers have retired. A whole file that is gone or damaged still counts.

**Cost.** None. `TestABackupNamesLostSlotsOfTheBlocksThatItHolds` now retires its validator, and expects what it did.
