# A receipt was slow with one of two nodes dead

- **Bug:** 7420
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestARecentReceiptDoesNotWaitForAllTheBlocksSince`, `TestALookupWaitsOnlyOnceForItsNodes`, `TestALiarDoesNotOutrunTwoSlowNodesWithARecentReceipt`

**How it showed.** With one of two nodes dead, the receipt of a blob of 50 minutes took 9 s, and failed after 30 s on a chain of ten blocks a second. Without a fault, every lookup took twice as long as before.

**Cause.** Since the fix of [bug 5019](a-liar-passes-off-a-recent-receipt-as-the-newest.md), a client without a majority read every block after the copy. And it asked all nodes only after one had answered, though each may wait for a block.

**Fix.** All nodes are asked from the start, and a lone node only once. The blocks get until 1.5 s after the first answer. Then a copy of the retry window stands, if they have shown no later one and at least half of the nodes have answered or failed. So one liar of three still cannot outrun the others.

**Cost.** That undoes a part of the earlier fix, which is now [bug 7111](a-liar-passes-off-a-recent-receipt-while-half-of-the-nodes-are-silent.md). A lookup with one of two nodes dead takes 1.5 s longer than with both.
