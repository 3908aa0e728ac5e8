# Signing the unsigned order in force was a second rollback

- **Bug:** 4402
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestSigningAnUnsignedOrderKeepsItsEra`, `TestWithoutTheKeyTheSameDraftsGiveTheSameOrderAndOthersALaterOne`

**How it showed.** All nodes ran under an unsigned order. The operator signed that file with `--draft`, and gave it to a new follower, which spread it. Every node stalled, and answered 503 for a blob that had been confirmed since. Without the key, a repeated command also made a new order.

**Cause.** The fix of [2505](a-corrected-order-lost-to-the-one-it-corrected.md) gave each draft the era of its signing. But a draft is also an unsigned order, and its file cannot tell whether it is in force.

**Fix.** A single draft keeps its era, unless that would not beat the last order that the command has noted. Orders are now also noted beside the genesis, with a key or without.

**Rejected.** A mark that tells drafts from unsigned orders. Operators are told that they may copy a draft to every node.

**Cost.** One more file. An older draft no longer beats an order that was made on another machine, or installed without the command. The command cannot tell that case from this bug, so it takes the side that makes no new rollback. New drafts beat such an order.
