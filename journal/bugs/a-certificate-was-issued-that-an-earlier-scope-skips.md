# A certificate was issued that an earlier scope skips

- **Bug:** 7463
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestNoCertificateIsIssuedThatAnEarlierScopeWouldSkip`

**How it showed.** After a rollback, a rollup moved to a contract with a lower first height. A host issued a certificate, and called it invalid as a batch from before the move.

**Cause.** Since the fix of [bug 6310](a-batch-that-one-scope-skipped-is-served-under-the-next.md), a read goes by the scope of its batch. A store still went by the newest.

**Fix.** A store wants the highest first height of all scopes that govern any batch.

**Cost.** Such a rollup cannot store until the chain is that high again ([bug 7683](a-poster-waits-for-a-replaced-contracts-height.md)).
