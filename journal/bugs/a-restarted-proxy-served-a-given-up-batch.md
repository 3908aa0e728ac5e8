# A restarted or paused proxy served a given-up batch

- **Bug:** 7031
- **State:** fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestAProxyThatWasDownDuringAnOrderAsksItsNodesFirst`, `TestAProxyServesNoGivenUpBatchBeforeTheNewErasFirstBlock`

**How it showed.** A proxy was down or paused during an order. In its first moments it gave Nitro a batch that the live nodes called invalid, which would fork the rollup. A running proxy did so until the first new block.

**Cause.** It answered from its archive before it had asked any node, and learned of orders only from blocks.

**Fix.** That of [bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md).

**Cost.** As there.
