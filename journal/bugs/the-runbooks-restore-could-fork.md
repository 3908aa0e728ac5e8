# The runbook's restore of many validators could fork the chain

- **Bug:** 152
- **State:** fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestARestoreInTwoGroupsForksOnlyIfTheFirstHoldsUnderAThird`

**How it showed.** Four validators were restored. One was started first and caught up, as the runbook allowed. It and the follower were paused while the other three started, and those built a second chain. A confirmed blob got 404.

**Cause.** The runbook gave the first group an upper bound and no lower one. So the rest could be a quorum that had seen nothing, which is [bug 3](a-fresh-snapshot-skipped-the-listening.md).

**Fix.** The first group must hold at least a third of the power, and should be as large as it can be without a quorum. Every quorum of answers then has one of its members. The node is unchanged, so the test shows that the bound is enough, and that one validator fewer is not.

**Cost.** None.
