# A poster waits for a replaced contract's first height

- **Bug:** 7683
- **State:** open
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAPosterDoesNotWaitForAContractThatJudgesNoMoreBatches`

**How it shows.** After a rollback, a rollup moves to a contract with a lower first height. Its poster still waits until the chain regains the old one, even if its very next batch is the new contract's first. This is the cost of [bug 7463](a-certificate-was-issued-that-an-earlier-scope-skips.md).

**Cause.** `daprovider_store` does not name the batch's number.

**Why it has no fix.** The host gets the same call for the last batch of the old contract, which would be skipped. It refuses both, since a wait is better than a loss. A URL could say that a scope is finished. That was not built: if it were said one batch early, the old contract would skip that batch for good, and the host could not notice.
