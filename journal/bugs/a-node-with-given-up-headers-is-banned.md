# A node with given-up headers is banned

- **Bug:** 6204
- **State:** open
- **Found by:** the simulator, at seed 1489 of the restores
- **Tests:** `TestSeedsThatRestoreAnyHomes`

**How it shows.** A node is restored with blocks that an order has since given up, below the block that a later order keeps. Before it has found that out, it serves their headers to a peer that is catching up. That peer bans it, although it is honest.

**Cause.** A header that does not lead to the kept block is taken for a forgery.

**Suggested fix, untried.** Serve no header until the order is known to keep it. Or, below an order's block, only stop asking that peer.
