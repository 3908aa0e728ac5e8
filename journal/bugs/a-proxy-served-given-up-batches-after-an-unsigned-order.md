# A proxy served given-up batches after an unsigned order

- **Bug:** 7110
- **State:** fixed
- **Found by:** a model that tested the client's fixes; another showed it with real processes
- **Tests:** `TestAProxyServesOnlyWhatAnUnsignedOrderKeepsWhileTheChainWaits`, `TestAnOrderThatOneNodeMakesUpStopsNoReadInAStall`

**How it showed.** Two validators of four had restarted with an unsigned order. A proxy that reached both served a Nitro batch and a Celestia height that the order had given up.

**Cause.** The client ignored an order that it could not verify, until the new era had a block.

**Fix.** Such an order puts blocks in doubt, as a signed one does since [bug 7422](a-client-obeyed-an-order-that-the-chain-refused.md). Any node can make one up, so it does not count while more than half of the client's nodes show none. If those have all been overlooked, the new era's first block stops the proxy, and no answer can contradict it before that.

**Cost.** One lying node can stop a proxy's reads by height, if the proxy gets no testimony and no more than half of its nodes say otherwise. It looks just like an honest node with an unsigned order.
