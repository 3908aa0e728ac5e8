# Liars that never wait cost more than their budgets

- **Bug:** 477
- **State:** open
- **Found by:** a tester who attacked the fix of bug 473
- **Tests:** `TestLiarsThatNeverWaitCostNoMoreThanTheirBudgets`
- **Known issue:** Members that send each small frame or keepalive alone, just within their budgets, cost a node more than the promised 51 ms of a core in each second: 39 validators and 96 followers cost 150 to 340 ms on a busy machine. No answer is false, and no delay of a block was shown. A validator with the runbook's two cores has room for it.

**How it shows.** In a test of the transport, paced votes cost 154 ms of a core in each second, `Want`s 207 and keepalives 325, where idle peers cost 24. It was the same before the fix of bug 473.
A real node that was in no rounds went from 106 ms to about 230, with liars that spent 20 ms of budget in each second.

**Cause.** That of [bug 473](waking-for-each-flooder-cost-more-than-its-budget.md): no price covers waking up. Its fix gathers only keys that must wait.

**Fix.** None was tried. A read that had to sleep could have a price, but honest validators send their votes alone too. Their guarantee would have to grow by as much, and liars have the same one.

**Cost.** None yet.
