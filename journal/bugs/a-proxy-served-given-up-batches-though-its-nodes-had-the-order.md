# A proxy served given-up batches though its nodes had the order

- **Bug:** 7100
- **State:** fixed
- **Found by:** a model that tested the proxy, and one that read the client for the same mistake
- **Tests:** `TestAProxyServesNoGivenUpBatchBeforeTheNewErasFirstBlock`, `TestAProxyThatCannotVerifyAnOrderServesNoGivenUpBatch`, `TestAProxyThatWasDownDuringAnOrderAsksItsNodesFirst`

**How it showed.** A proxy called a given-up Nitro batch valid while it could reach nodes that had the order. It did so until the new era's first block, for ever if it could not verify the order, and for a moment after a start or a pause. Celestia's heights take the same path.

**Cause.** The archive's block is served unless the client knows that it is overruled. The client learned of an order only from a block of its era, and forgot a block whose order it could not verify. And no read waited for the first look at the nodes.

**Fix.** The client heeds an order in the status of a node that is not live, so stale reads go by it too. At first it obeyed that order for good, which was [bug 7422](a-client-obeyed-an-order-that-the-chain-refused.md). A quorum's block of an era without a verified order makes `MayLackOrder` true until the next testimony, and the proxy then needs a testimony for a stored block. A read by height waits until a look of the last 10 s has ended.

**Cost.** With its nodes down, a proxy serves stored heights only 3 s after its start. Between an order and the next block it serves only those that it can link to the order's. A lying node with a retired quorum's keys can stop those reads during a stall. Pointers are read as before.
