# A client obeyed an order that the chain refused

- **Bug:** 7422
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestAnOrderThatTheChainRefusesDoesNotStopAProxy`

**How it showed.** The operator signed an order from a follower that had long been stopped. The validators refused it as too deep, and went on. A proxy that listed that follower stopped for good, and so did every command with its checkpoint.

**Cause.** Since the fix of [bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md), the client obeyed and saved any signed order in a status. It may not yet know what makes that order invalid, and nothing undoes an order.

**Fix.** The client obeys an order only when a node shows a block of a new era, as before. An order in a status only puts in doubt the blocks that no headers link to its own. Such a block is not served, and is not taken for given up either. A later testimony ends the doubt. It returns if the order is still shown when that testimony is 10 s old, since the validators may have taken the order meanwhile.

**Cost.** While a node shows a refused order that the client cannot fault, and no testimony can be had, blocks above that order are not served by height.
It also [slowed new clients](a-made-up-order-slowed-new-clients.md).
