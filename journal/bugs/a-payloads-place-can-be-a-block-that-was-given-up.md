# A payload's place can be a block that was given up

- **Bug:** 5015
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPayloadsPlaceIsNoBlockThatWasGivenUp`, `TestAStaleReadGivesNoBlockThatWasGivenUp`, `TestACutOffProxyServesNoCelestiaHeightThatWasGivenUp`

**How it showed.** A client reaches only nodes that have missed an order. `GetPayload` returns the right bytes, with the receipt of a block that the order gave up. Such nodes also serve those blocks over plain HTTP, and to a client that allows stale reads.

**Cause.** A read by commitment asks for no testimony, so that it works without a quorum. A node that is cut off cannot know of the order.

**Fix.** `GetPayload` gives a height and a date of expiry only if a testimony covers the block, or stale reads are allowed. Otherwise it returns the bytes with zeros there.
A first version waited 3 s for the testimony in a stall too, which `TestInAStallAReadByCommitmentNeedsNoQuorum` caught. It now stops once its node says that it is stalled.

**What is left.** Plain HTTP and stale reads. A cut-off node gets the same messages whether or not there has been an order, and is promised to serve its blocks in a stall.

A stale read now also goes by a signed order that any of its nodes shows, before the new era has a block ([bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md)). If none shows one, the client sees what it would in a plain stall.

**Cost.** A client that has no fresh testimony waits for one, at most two block intervals and a second.

**Why the rest has no fix.** Take a node or a proxy that hears nobody. In one history the others are down, and in the other they have obeyed an order. It sees the same in both. In the first, W4 has a node serve its blocks, and X1 has a proxy serve its archive, also by Celestia height. So each does that in the second too.
Refusing Celestia heights without a quorum's fresh word was built for the proxy, and passed its test. It was dropped, since it breaks X1 and brings [bug 2610](celestia-reads-fail-with-the-nodes-down.md) back.
