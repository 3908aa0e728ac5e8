# After two orders a void charter in the checkpoint stopped the commands

- **Bug:** 3213
- **State:** fixed
- **Found by:** a model that followed up earlier leads
- **Tests:** `TestAClientDropsACharterThatAnOrderWhichItMissedHasVoided`

**How it showed.** `barge post` had learned a charter, and was next run after an order that undid it and a second one. It timed out each time, on a healthy chain.

**Cause.** Nodes show only the last order, and the client voided only what was announced above its block.

**Fix.** If a block's charter is still unknown under an order, the client fetches the kept header by its signed hash, and the links that it names. See [bug 2502](a-second-order-revived-a-void-charter.md).

**Cost.** A few requests, once. If the operator's key changed between the orders, the checkpoint must still be deleted.
