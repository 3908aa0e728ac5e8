# Liars that never wait cost more than their budgets

- **Bug:** 477
- **State:** open
- **Found by:** a tester who attacked the fix of bug 473
- **Tests:** `TestLiarsThatNeverWaitCostNoMoreThanTheirBudgets`

**How it shows.** In a test of the transport, paced votes cost 154 ms of a core in each second, `Want`s 207 and keepalives 325, where idle peers cost 24. It was the same before the fix of bug 473.
A real node that was in no rounds went from 106 ms to about 230, with liars that spent 20 ms of budget in each second.

**Cause.** That of [bug 473](waking-for-each-flooder-cost-more-than-its-budget.md): no price covers waking up. Its fix gathers only keys that must wait.

**Fix.** None was tried. A read that had to sleep could have a price, but honest validators send their votes alone too. Their guarantee would have to grow by as much, and liars have the same one.

**Cost.** None yet.
