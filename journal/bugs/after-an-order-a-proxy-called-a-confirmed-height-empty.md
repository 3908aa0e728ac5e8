# After an order a proxy called a confirmed height empty

- **Bug:** 7002
- **State:** fixed
- **Found by:** a model that checked a record of requests, with real processes
- **Tests:** `TestAProxyServesNoGivenUpBatchBeforeTheNewErasFirstBlock`

**How it showed.** Just after the chain had resumed from an order, a node confirmed a Celestia blob. The proxy answered `blob.GetAll` for that height with no blobs.

**Cause.** It served its archive's given-up block until it had seen one of the new era.

**Fix.** That of [bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md): the proxy learns of the order during the validators' wait.

**Cost.** As there.
