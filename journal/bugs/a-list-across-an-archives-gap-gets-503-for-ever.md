# A list across an archive's gap gets 503 for ever

- **Bug:** 2404
- **State:** open
- **Found by:** a model that tested the store
- **Tests:** `TestAListThatReachesAKeepersGapGetsAFinalAnswer`

**How it shows.** The only archive was down for longer than the retention, and missed a blob. Its search has ended. A list from an older block gets "This node has a fault", with neither the held receipts nor a height to resume at.

**Cause.** `page` checks only its first height, and `receiptsAt` passes on the store's `ErrSkipped`.

**Suggested fix, untried.** End the page before the first skipped block, and point `next` there.
