# A keeper's jump hid its blocks from before an order

- **Bug:** 328
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 315
- **Tests:** `TestAJumpAfterAnOrderLeavesEarlierBlocksReadable`, `TestAJumpOverAnOrderLeavesEarlierBlocksReadable`
- **Known issue:** If a keeper has skipped heights between a block and the first one after the last order, and none of a client's other nodes still has that block, the client may be unable to prove that it was kept. A read by place or receipt then times out. Plain HTTP still gives the blob.

**How it showed.** Some time after an order, a keeper was off for longer than the chain's window, and jumped. `barge get` of a blob from before the order then timed out, with all nodes live and honest.

**Cause.** The bisection for where the latest era begins gave up at the first height that the node had skipped, although the proof needed none of those.

**Fix.** A height that is refused as expired or unavailable becomes the upper bound of the search (`client/kept.go`). A node that can give the proof holds every block up to the era's first, so what it has skipped lies higher.

**What is left.** If the gap lies between the block and the era's first, the proof needs the skipped headers. A keeper has them, and does not serve them. Serving them with `lost=link` should close this, and is untried.

**Cost.** None.
