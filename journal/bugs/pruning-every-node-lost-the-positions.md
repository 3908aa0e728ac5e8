# Pruning every node lost the positions of ordered namespaces

- **Bug:** 10310
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestThePositionsOutliveAShorterWindow`, `TestAStoreWithoutItsPositionsIsNotWhole`

**How it showed.** After `barge prune` at every node, all were ready, and every append got 503 for good.

**Cause.** A commit kept a file of positions inside the node's own window. Pruning cut that window, and with it the references that lead from the file to the tip.

**Fix.** A commit keeps one inside the chain's window, which no pruning cuts. A node without the positions is not `live`.

**Cost.** A keeper writes the file as often as any other node.

**Not taken.** Writing the file before a prune, which fails on the full disk that is the usual reason to prune.
