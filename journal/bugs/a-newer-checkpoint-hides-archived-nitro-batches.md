# A newer checkpoint hides archived Nitro batches while the nodes are down

- **Bug:** 4203
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestANewerCheckpointHidesNoArchivedBatch`

**How it showed.** A charter began while the proxy was down, and a command updated the checkpoint that they share. The proxy started with the nodes down. An archived batch with a scope was "unavailable", and no gap was reported.

**Cause.** Every stored block is then of a retired charter, so `Archive.Proves` has no block to start from.

**Fix.** A file beside the checkpoint names the last block that the proxy has seen on the chain and stored. Stored headers may lead from that, unless an order has come since.

**Rejected.** Keeping that block in the archive, whose store could then forge batches with retired keys. A checkpoint of the proxy's own, which would ignore what its user has learned.

**Cost.** One small write for each save, with no sync. Two proxies of one namespace and checkpoint share the file, so it helps only the one that ran last.
