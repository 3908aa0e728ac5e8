# A change to the registry that had lost before an order waited until the new branch was as long

- **Bug:** 439
- **State:** fixed
- **Found by:** a search for other instances of bug 436
- **Tests:** `TestAChangeThatLostBeforeAnOrderDoesNotWaitForTheBranchToGrow`

**How it showed.** In a test, another change came first, and the operator gave 130 blocks up before `ChangeRegistry` had tried again. It timed out a minute later, though the chain was live. No answer was wrong. It was not run with real processes.

**Cause.** Before the next try it waits until the nodes are as far as the block which shows that the last one has lost. It compared heights alone. [Bug 419](a-change-waited-for-the-new-branch-to-grow.md) was the same within one try.

**Fix.** It compares the two blocks by era first.

**Cost.** None.
