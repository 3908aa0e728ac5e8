# Blocks were slower for half a minute after each change of the charter

- **Bug:** 927
- **State:** fixed
- **Found by:** Harbor's traffic, while validators were replaced
- **Tests:** `TestBlocksAreNoSlowerAfterABoundary`

**How it showed.** From its date to its commit a block took 0.47 to 0.67 s after a boundary, and 0.30 s before. That shrank by 10 ms a second. We first took it for blocks that were dated early.

**Cause.** A validator prevotes only for uptime that it has seen pass, and one that starts has none in hand. Each new replica counted as such a start.

**Fix.** Every node keeps that stopwatch from the start of its process, and hands it to each later replica. A fresh allowance at each boundary would have added up beyond the margin of expiry.

**Cost.** One reading of the clock in each turn of the loop.
