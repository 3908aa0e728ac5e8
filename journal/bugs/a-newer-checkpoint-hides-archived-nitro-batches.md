# A newer checkpoint hides archived Nitro batches while the nodes are down

- **Bug:** 4203
- **State:** open
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestANewerCheckpointHidesNoArchivedBatch`

**How it shows.** A charter began while the proxy was down, and a command updated the checkpoint that they share. The proxy started with the nodes down. An archived batch with a scope was "unavailable", and no gap was reported.

**Cause.** Every stored block is then of a retired charter, so `Archive.Proves` has no block to start from.

**Suggested fix, untried.** Trust the archive's own last verified tip, or give the proxy a checkpoint of its own.
