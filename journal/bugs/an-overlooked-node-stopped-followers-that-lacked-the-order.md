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
So no fix is possible from what nodes send today: the marked test and `TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder` give a follower the same messages, but for the era's number.

The one thing that the operator signs and that names an era is a registry, and it cannot stand in for an order. `ChangeRegistry` takes the era from the latest certificate, so the next routine change would vouch for one that a quorum had made up.
An order that the operator signs would tell the two apart. That has not been tried. It needs a new command, message and file, and the operator's key during every recovery, and it would spare only a stop, which gives no wrong answer.

**Cost.** The stop remains: it takes two lapses from the runbook's step 5, and each node that is stopped shows the proof in its turn. One that has seen no block from since the order cannot name it. The file of evidence has one more field, `lacks_order`, which older files simply lack.
