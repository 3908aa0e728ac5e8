# A batch that one scope skipped is served under the next

- **Bug:** 6310
- **State:** open
- **Found by:** the model that fixed bug 6100
- **Tests:** `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext`

**How it showed.** A poster puts in a true certificate from below the scope's first height, and the rollup skips it. The rollup later moves to a new contract. A Nitro node that syncs with the new scope gets the batch, and so derives another state. No node issues such a certificate under that scope.

**Cause.** Since the fix of bug 6100, no first height applies below a scope's first batch.

**Why it is open.** The node gets the same request from a rollup that skipped the batch and from one that took it, so no rule can be right for both. The URL would have to name every earlier scope, and the contract bind them. Until then, sync each range of batches with the scope of its time.
