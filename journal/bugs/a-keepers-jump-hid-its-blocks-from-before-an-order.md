# A keeper's jump hid its blocks from before an order

- **Bug:** 328
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 315
- **Tests:** `TestAJumpAfterAnOrderLeavesEarlierBlocksReadable`, `TestAJumpOverAnOrderLeavesEarlierBlocksReadable`

**How it showed.** Some time after an order, a keeper was off for longer than the chain's window, and jumped. `barge get` of a blob from before the order then timed out, with all nodes live and honest.

**Cause.** The bisection for where the latest era begins gave up at the first height that the node had skipped, although the proof needed none of those.

If the gap lay between the block and the era's first, the proof needed the skipped headers, which no route gave.

**Fix.** A height that is refused becomes the upper bound of that search (`client/kept.go`). The headers come from `GET /v1/blocks/{height}/headers`, which every node serves for all heights, since headers are kept for good.

**Cost.** One more route. Anybody can read the headers of expired blocks, at 128 KiB for one read. Across a gap the client fetches up to twice the headers from the block to the gap's end.
