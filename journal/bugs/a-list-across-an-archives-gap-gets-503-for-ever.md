# A list across an archive's gap gets 503 for ever

- **Bug:** 2404
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAListThatReachesAKeepersGapGetsAFinalAnswer`

**How it showed.** The only archive was down for longer than the retention, and missed a blob. Its search has ended. A list from an older block gets "This node has a fault", with neither the held receipts nor a height to resume at.

**Cause.** `page` checks only its first height, and `receiptsAt` passes on the store's `ErrSkipped`.

**Fix.** The page ends before the first skipped block that has blobs of the namespace, and `next` names that block. A list from there gets 410 with the height to resume at, or 503 while the search goes on.

**Cost.** None.
