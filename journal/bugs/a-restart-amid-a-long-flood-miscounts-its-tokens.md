# A restart amid a long flood miscounts its tokens

- **Bug:** 472
- **State:** open
- **Found by:** a tester who attacked the fixes of bugs 470 and 471
- **Tests:** `TestARestartAmidALongFloodAgreesOnItsTokens`

**How it shows.** Only in a test of the buckets, in 10 of 12 cases. No rollup has been shown to wait longer for it, but the 12 tokens of [bug 470](a-restart-refilled-the-buckets.md) did that.

**Cause.** One token pays for a whole block on credit, so a flood's bucket rises and falls. A start begins with a full one at the oldest header that it recalls, and so lands elsewhere in that cycle.

**Fix.** We tried to begin with an empty bucket for the commons if the oldest header is full. It still failed 10 of the test's 15 cases: the recalled blocks are equally full wherever the cycle stands. The store could keep the buckets with its tip, which changes the format and would not serve a node that has jumped.

**Cost.** None yet.

**Why it stays.** All nodes agree only if the buckets are in the headers, which changes the chain's rules, or if all forget them at fixed heights. That would miscount up to a block of tokens at every node each time, where now one node does so once.
