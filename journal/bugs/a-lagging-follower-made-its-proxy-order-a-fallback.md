# A lagging follower made its proxy order a fallback

- **Bug:** 13304
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestAProxyWhoseNodesLagSeesTheChainMove`

**How it showed.** A proxy's only node lagged behind a healthy chain, and still gave receipts. The proxy called the chain stalled, reported `behind: 0` with an archive that had stopped, and told Nitro to fall back to its parent chain.

**Cause.** The proxy learned of blocks only by `LatestBrief`, which a follower that is not live refuses.

**Fix.** `LatestBrief` takes the block of a testimony from after the call, if a node has no latest block of its own. The archive and the streams begin there too.

**Cost.** Such a look takes half a second longer. While all its nodes lag, a proxy can still refuse a Nitro store without a scope, for the reason of [bug 7620](nitro-stores-waited-for-a-dead-archive-node.md): none of them can deny the declaration.
