# Liars that never wait cost more than their budgets

- **Bug:** 477
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 473
- **Tests:** `TestLiarsThatNeverWaitCostNoMoreThanTheirBudgets`

**How it shows.** In a test of the transport, paced votes cost 154 ms of a core in each second, `Want`s 207 and keepalives 325, where idle peers cost 24. It was the same before the fix of bug 473.
A real node that was in no rounds went from 106 ms to about 230, with liars that spent 20 ms of budget in each second.

**Cause.** That of [bug 473](waking-for-each-flooder-cost-more-than-its-budget.md): no price covers waking up. Its fix gathers only keys that must wait.

**Fix.** Wake-ups that bring no frame are [now gathered on the tick](a-record-that-came-byte-by-byte-was-free.md). In one run each on a busy machine, the keepalives of the test fell from 131 ms to 63. Its limit is 55, so it stays marked.
More than doubling the price of a keepalive was tried too, and showed no gain: 80 ms.

**What is left.** Each small frame still wakes the node. Paced `Want`s cost 54 and 77 ms in two runs after the fix.
A price for that is untried. Honest validators send their votes alone too, so their guarantee would have to grow by as much, and liars have the same one. Honest peers with many small posts would get less from the surplus.

**Cost.** That of the other bug.

**Why it stays.** A price for waking up would be paid by honest votes too, and the guarantee that covers those is the liars' as well. So it would move the documented 5% and not their cost. Only reading all small frames on a tick would lower that, and would delay every vote by it.
