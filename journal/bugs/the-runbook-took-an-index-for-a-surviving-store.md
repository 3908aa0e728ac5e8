# The runbook took an index for a surviving store

- **Bug:** 4904
- **State:** fixed
- **Found by:** a model that tested the latest fixes
- **Tests:** `TestTheRunbookTellsAStoreWithoutBlobsFromOneThatSurvived`

**How it showed.** An archive lost only its blobs' volume. The restore said that a store was there, and the runbook said to go on. The backup's blobs got 503. Nothing was lost.

**Cause.** [An earlier fix](a-restore-onto-a-volume-restored-nothing.md) refuses a store with any file, and its advice left this case out.

**Fix.** The refusal says that the store has no blocks, and to mount their volume, or move the rest aside and repeat. The runbook names the case too.

**Cost.** The operator takes one more step. Restoring unasked was rejected: a volume that is not mounted looks the same, and the index may be newer than the backup's.
