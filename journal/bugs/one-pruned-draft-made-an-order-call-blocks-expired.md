# One pruned draft made an order call blocks expired

- **Bug:** 6301
- **State:** fixed
- **Found by:** a model that read the code for common causes
- **Tests:** `TestAnOrderCallsNoBlockExpiredThatItsNodesStillHave`

**How it showed.** By reading. Nodes fetch no block below an order's earliest height, and one node that had pruned wrongly set that for all.

**Cause.** The order took the highest of its drafts' earliest heights.

**Fix.** It takes the lowest height from which the drafts' nodes have every block between them. The command also replaces its output file in one step.

**Cost.** New nodes want those blocks until they expire, so the drafts' nodes must come back with their stores. An order from a single draft still goes by that node.
