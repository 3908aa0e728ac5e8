# A resumed stream of events spliced two branches

- **Bug:** 324
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAStreamIsResumedOnlyAfterABlockOfTheChain`

**How it showed.** A listener had seen block 93. The blocks above 2 were given up, and twelve blobs were saved at 5 to 16. It resumed with `Last-Event-ID`, was sent the new block 94, and never saw them.

**Cause.** An event's id was its height alone.

**Fix.** The id has the block's hash too. A node whose block there is another says 409, or ends the stream once it gets there.

**Cost.** The id is no longer a number. A height alone is still taken, and like `from` names no block.
