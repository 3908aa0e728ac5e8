# Checkpoints forgot orders, and only the last order judged blocks

- **Bug:** 6303
- **State:** fixed
- **Found by:** a model that read the code for common causes
- **Tests:** `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`

**How it showed.** A client that was started again went by void charters until a node showed it the order. After two orders, nodes took attestations and commits of the first one's abandoned blocks for kept ones.

**Cause.** Each store had its own loader, each order overwrote the last, and a block counted as given up only above the last order's height.

**Fix.** `Genesis.Recall` is the one loader. A checkpoint has the signed orders, the kept header and the void links. Nodes keep each signed order in `charters/`, and show the earlier ones in their status. `Orders.Fate` is the contract's walk, and says "unknown" where an order is lacking.

**Cost.** Earlier releases cannot read a checkpoint that has an order. Peers pass on only the last order, so a node that joined later compares with its own block where the walk cannot tell.
