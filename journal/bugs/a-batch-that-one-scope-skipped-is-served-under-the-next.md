# A batch that one scope skipped is served under the next

- **Bug:** 6310
- **State:** fixed
- **Found by:** the model that fixed bug 6100
- **Tests:** `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext`, `TestARollupKeepsItsHistoryWhenItMovesToANewContract`

**How it showed.** A poster puts in a true certificate from below the scope's first height, and the rollup skips it. The rollup later moves to a new contract. A Nitro node that syncs with the new scope gets the batch, and so derives another state. No node issues such a certificate under that scope.

**Cause.** Since the fix of bug 6100, no first height applies below a scope's first batch.

**Fix.** With one scope, a node gets the same request from a rollup that skipped the batch and from one that took it. So a contract's constructor now takes the earlier scope, and its own scope commits to that. A URL names them all, and is refused if one is missing. Each batch is judged under the scope of its time. That also keeps a skipped pointer skipped.

**Cost.** One more argument, and a longer URL after each move. A first contract's scope is unchanged.

**Checked.** When a read goes by the newest scope alone, `TestABatchThatOneScopeSkippedIsSkippedUnderTheNext` fails: the skipped batch is served.
