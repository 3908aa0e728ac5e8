# In a stall, one follower with a false edge made validators exit

- **Bug:** 284
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 232
- **Tests:** `TestNoFalseEdgeMakesANodeStoreHeadersBelowItsTip`

**How it showed.** After 10 s without a commit, a follower that claimed to be ahead named the height 2⁶⁴ − 1 as the edge of its window. Both running validators exited with "block 491 is not above the tip".

**Cause.** The fix of [bug 232](a-certificate-that-all-have-lost.md) added to that height unchecked. The sums wrapped, so the node took a true old block for one above the edge, and gave the store headers below its tip.

**Fix.** An edge counts only if it is below a commit that the node has verified.

**Cost.** None.
