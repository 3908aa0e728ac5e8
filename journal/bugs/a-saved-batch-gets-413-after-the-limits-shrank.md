# A saved batch gets 413 after the limits shrank

- **Bug:** 2009
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestASavedBatchGetsItsReceiptsAgainAfterTheLimitsShrank`, `TestASavedSignedBatchGetsItsReceiptsAgainAfterTheLimitsShrank`

**How it showed.** Six blobs are saved as a batch, and `max_blobs=2` begins. A repeat within the retry window gets a final 413. A client that missed the first answer takes the batch for unsaved.

**Cause.** `readBatch` checks the count and the bytes before any receipt is looked up.

**Fix.** A node reads a batch up to the largest limit of the retry window. If it exceeds the limit in force or the token's share, and all its blobs are saved, it gets their receipts. The same holds for a signed batch, which the client therefore signs during that window.

**Cost.** For one retry window after the limits shrank, a batch that is too large is read before it is refused. A signed one then ends as pending, since its signature has left.
