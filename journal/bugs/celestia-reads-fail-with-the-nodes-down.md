# A proxy serves no archived Celestia height with its nodes down

- **Bug:** 2610
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchivedCelestiaHeightIsServedWithEveryNodeDead`

**How it showed.** In a stall, and with all nodes down, `blob.GetAll`, `blob.Get` and `header.GetByHeight` failed for an archived height. Alt-DA's get worked. So an ev-node cannot sync from an archive alone.

**Cause.** Each read first asks for the chain's latest block, which needs live nodes.

**Fix.** If the chain stands still or its latest block cannot be had, a stored block shows that the height exists. The archive's own order and headers then choose the block.

**Cost.** A proxy that is cut off from every node during an order serves the given-up heights until it hears of that, as it does Nitro's batches.

Since [bug 5015](a-payloads-place-can-be-a-block-that-was-given-up.md) was fixed, that takes `stale=true` in the URL.
