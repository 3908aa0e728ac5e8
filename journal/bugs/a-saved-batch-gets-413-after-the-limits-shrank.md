# A saved batch gets 413 after the limits shrank

- **Bug:** 2009
- **State:** open
- **Found by:** a model that tested charters
- **Tests:** `TestASavedBatchGetsItsReceiptsAgainAfterTheLimitsShrank`

**How it shows.** Six blobs are saved as a batch, and `max_blobs=2` begins. A repeat within the retry window gets a final 413. A client that missed the first answer takes the batch for unsaved.

**Cause.** `readBatch` checks the count and the bytes before any receipt is looked up.

**Suggested fix, untried.** Read up to the largest limit of the retry window, and refuse only if the blobs have no receipts.
