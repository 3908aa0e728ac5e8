# An overlooked node stopped followers that lacked the order, and they did not say so

- **Bug:** 295
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 292
- **Tests:** `TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder`, `TestANodeThatHasStoppedForAForkSaysWhichOrderItLacks`, `TestAnOverlookedNodeStopsNoFollowerOfTheChosenBranch`, `TestOnlyALaterOrderOfTheOperatorIsTaken`, `TestANodeThatLacksTheOrderIsPassedItAndFollowsTheChain`, `TestAForkStopsEveryNodeUntilTheOperatorChoosesABranch`

**How it showed.** A fork was mended, but one validator got no order, and its service kept restarting it. Two followers that also lacked the order were live on the chosen branch. Both exited with 7, and said that the operator had yet to choose a branch.
The runbook said that an overlooked node harms no other. Nodes with the order were unharmed.

**Cause.** Each refused start shows the proof again, and only a node's own order makes an old commit no evidence.

**First fix.** Only the message changed. They still stopped, and said which order they lack, at the stop and at each start. With that order they start again on the store that they have. The runbook says so.

**Why they still stopped.** An order was a setting, and nobody signed it. So such a follower is given the same whether the operator has chosen its branch, or a quorum that forked has made up an era to carry on with one.
In the second case its answers may be false, and a node that sees a fork is promised to stop. To ignore commits of earlier eras, or to withhold the proof from peers in a later one, would let that quorum hide its fork.
So no fix is possible from what nodes send today: the marked test and `TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder` give a follower the same messages, but for the era's number.

The one thing that the operator signs and that names an era is a registry, and it cannot stand in for an order. `ChangeRegistry` takes the era from the latest certificate, so the next routine change would vouch for one that a quorum had made up.

**Fix.** [The operator signs the order](../orders.md#signed-orders), and every session begins with it. A follower of the chosen branch has it before any block of its era. The overlooked node takes it too, while it shows its evidence.
The marked test gave the follower no order, and so could not pass beside the test that a made-up era excuses no fork. It now gives it the signed one first.

**Cost.** The operator's key is needed in a recovery. With an unsigned order the stop remains. The file of evidence has one more field, `lacks_order`, which older files simply lack.

**Checked.** A model-written second reading tried forged, unsigned, repeated and older orders, and found [bug 591](an-order-that-was-made-again-was-ignored.md). A chain of `b930fe78` with an unsigned order was upgraded with real processes: an empty follower stalled, and caught up once that order was signed. The test fails if a node ignores a peer's order.
