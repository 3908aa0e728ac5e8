# A cut-off node with a peer's order withholds sound blocks

- **Bug:** 5050
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestACutOffNodeWithAPeersOrderServesTheChosenBlocksThatItHas`

**How it shows.** A node is below the block that an order keeps, and is cut off before it has the headers between. It answers 503 for its own blocks, although they are kept.

**Cause.** What is left of bug 448. Only an order's file lists the kept block's ancestors, and at most 131,072. Without them the node cannot tell its blocks from those that were given up.

**No fix is possible.** Take a node with blocks 1 to 5, and an order that keeps a block 10 of the same era. In one history that block follows the node's. In another the chain forked at block 4, and the order chose the other branch.
The node's disk is the same in both, and the orders differ only in hashes that it cannot follow without the headers between. To serve in the first history is to serve given-up blocks in the second, which is worse than a 503.

Sending the list with the order was weighed, and not built. It adds up to 4 MB to each session's start. A link that breaks within that message leaves the node without the order, so it serves given-up blocks where it now withholds them.
Sent after the order, the list can be cut off just as the headers are.
