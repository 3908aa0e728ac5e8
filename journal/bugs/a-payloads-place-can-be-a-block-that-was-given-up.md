# A payload's place can be a block that was given up

- **Bug:** 5015
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPayloadsPlaceIsNoBlockThatWasGivenUp`, `TestAStaleReadGivesNoBlockThatWasGivenUp`

**How it showed.** A client reaches only nodes that have missed an order. `GetPayload` returns the right bytes, with the receipt of a block that the order gave up. Such nodes also serve those blocks over plain HTTP, and to a client that allows stale reads.

**Cause.** A read by commitment asks for no testimony, so that it works without a quorum. A node that is cut off cannot know of the order.

**Fix.** `GetPayload` gives a height and a date of expiry only if a testimony covers the block, or stale reads are allowed. Otherwise it returns the bytes with zeros there.
A first version waited 3 s for the testimony in a stall too, which `TestInAStallAReadByCommitmentNeedsNoQuorum` caught. It now stops once its node says that it is stalled.

**What is left.** Plain HTTP and stale reads. A cut-off node gets the same messages whether or not there has been an order, and is promised to serve its blocks in a stall.

**Cost.** A client that has no fresh testimony waits for one, at most two block intervals and a second.
