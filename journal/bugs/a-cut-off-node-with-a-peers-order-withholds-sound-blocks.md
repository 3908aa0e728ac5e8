# A cut-off node with a peer's order withholds sound blocks

- **Bug:** 5050
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestACutOffNodeWithAPeersOrderServesTheChosenBlocksThatItHas`

**How it shows.** A node is below the block that an order keeps, and is cut off before it has the headers between. It answers 503 for its own blocks, although they are kept.

**Cause.** What is left of bug 448. Only an order's file lists the kept block's ancestors, and at most 131,072. Without them the node cannot tell its blocks from those that were given up.

**Suggested fix, untried.** Send the list with the order. That adds up to 4 MB to each session's start, and still leaves the nodes that are further behind.
