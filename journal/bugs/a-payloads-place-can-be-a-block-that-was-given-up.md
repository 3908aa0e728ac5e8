# A payload's place can be a block that was given up

- **Bug:** 5015
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPayloadsPlaceIsNoBlockThatWasGivenUp`

**How it shows.** A client reaches only nodes that have missed an order. `GetPayload` returns the right bytes, with the receipt of a block that the order gave up. Such nodes also serve those blocks over plain HTTP, and to a client that allows stale reads.

**Cause.** A read by commitment asks for no testimony, so that it works without a quorum. A node that is cut off cannot know of the order.

**Suggested fix, untried.** Leave the place out when no testimony covers it. No fix is known for plain HTTP or stale reads.
