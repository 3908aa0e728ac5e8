# A client that missed two orders never learned the new operator

- **Bug:** 7038
- **State:** fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestAClientThatMissedTwoOrdersLearnsTheOperatorBetweenThem`

**How it showed.** A proxy was off while an order undid a charter that it knew, the operator's key was replaced, and the new key signed a second order. It never followed the chain again, and served given-up batches.

**Cause.** The void charter kept the client from learning the one that names the new operator. It looked at the earlier order, which voids that charter, only after it had verified the last.

**Fix.** If the last order does not verify, the client obeys those that it has missed, oldest first, and asks for the charters after each. Each needs the signature that it would have needed in its time. They count only if the last then verifies ([bug 7700](a-failed-fetch-of-charters-left-a-replaced-order-in-force.md)). [Bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md) has the wrong answers.

**Cost.** None.
