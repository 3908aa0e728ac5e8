# A receipt was slow with one of two nodes dead

- **Bug:** 7420
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestARecentReceiptTakesNoRequestForEachBlockSince`, `TestALookupWaitsOnlyOnceForItsNodes`, `TestALiarDoesNotOutrunTwoSlowNodesWithARecentReceipt`

**How it showed.** With one of two nodes dead, the receipt of a blob of 50 minutes took 9 s, and failed after 30 s on a chain of ten blocks a second. Without a fault, every lookup took twice as long as before.

**Cause.** Since the fix of [bug 5019](a-liar-passes-off-a-recent-receipt-as-the-newest.md), a client without a majority read every block after the copy. And it asked all nodes only after one had answered, though each may wait for a block.

**Fix.** All nodes are asked from the start, and a lone node only once. The blocks come as one stream.

**Failed attempt.** At first the blocks got only 1.5 s, and then the copy stood. That was a wrong answer, [bug 7111](a-liar-passes-off-a-recent-receipt-while-half-of-the-nodes-are-silent.md).

**Cost.** With one of two nodes dead, those lookups take 2.5 s and 6.6 s.
