# A queued certificate met the next contract

- **Bug:** 7685
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes, as a lead
- **Tests:** `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext`

**How it showed.** The guide asked only for a future `FIRST_BATCH`. A poster stores batches before the parent chain has them, so one of that number could already have a certificate from below the new first height, which the rollup skips. The test shows how such a certificate is judged.

**Cause.** The guide. No host can prevent it, since the new contract does not exist at the time of the store.

**Fix.** `FIRST_BATCH` must be one that the poster stores only after its URL has the new scope.

**Cost.** None.
