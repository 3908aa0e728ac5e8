# An overlooked node stopped followers that lacked the order, and they did not say so

- **Bug:** 295
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 292
- **Tests:** `TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder`, `TestANodeThatHasStoppedForAForkSaysWhichOrderItLacks`, `TestAnOverlookedNodeStopsNoFollowerOfTheChosenBranch`
- **Known issue:** After a fork has been mended, a node that was given no order shows the old fork at each start. That stops healthy followers of the chosen branch if they lack the order too. They name the order that they lack, and start again once they have it. Nodes with the order are unharmed.

**How it showed.** A fork was mended, but one validator got no order, and its service kept restarting it. Two followers that also lacked the order were live on the chosen branch. Both exited with 7, and said that the operator had yet to choose a branch.
The runbook said that an overlooked node harms no other. Nodes with the order were unharmed.

**Cause.** Each refused start shows the proof again, and only a node's own order makes an old commit no evidence.

**Fix.** Only the message has changed. They still stop, and now say which order they lack, at the stop and at each start. With that order they start again on the store that they have. The runbook says so.

**Why they still stop.** An order is a setting, and nobody signs it. So such a follower is given the same whether the operator has chosen its branch, or a quorum that forked has made up an era to carry on with one.
In the second case its answers may be false, and a node that sees a fork is promised to stop. To ignore commits of earlier eras, or to withhold the proof from peers in a later one, would let that quorum hide its fork.
An order that the operator signs would tell the two apart. That has not been tried.

**Cost.** The stop remains: it takes two lapses from the runbook's step 5, and each node that is stopped shows the proof in its turn. One that has seen no block from since the order cannot name it. The file of evidence has one more field, `lacks_order`, which older files simply lack.
