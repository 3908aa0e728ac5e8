# A read in a stall waited for nodes that had answered

- **Bug:** 318
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 311
- **Tests:** `TestInAStallAReadWaitsOnlyForANodeThatIsSilent`

**How it showed.** With two validators of four killed, `barge get H/I` took 2.0 s with all three of its nodes up, and 3.3 s with the first frozen, against C3. A repeat got 503, against P2.

**Cause.** The fix of [bug 311](a-given-up-block-confirmed-a-post.md) waited for a live majority, which a stall does not have. And its 2 s began only after the client had left the frozen node.

**Fix.** A stalled node's last block shows its era, so the wait ends once every node has given one or cannot be reached. A majority of those would not do: two overlooked nodes would then outrun a validator. The nodes are asked when the call begins, and the 2 s count from then. Those reads now take 0.1 s and 2.0 s.

**Cost.** None. The 503 for a repeat stays, as a cost of bug 311: the receipt may be of a block that was given up.
