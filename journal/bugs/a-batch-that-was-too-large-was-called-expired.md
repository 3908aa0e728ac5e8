# A batch that was too large was called expired

- **Bug:** 6602
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestASavedSignedBatchGetsItsReceiptsAgainAfterTheLimitsShrank`

**How it showed.** One retention after the limits shrank, an oversized signed batch exited with 4.

**Cause.** The fix of bug 2009 read the last block of the earlier charter, which had expired.

**Fix.** The client reads its header, which nodes keep for good.

**Cost.** None.
