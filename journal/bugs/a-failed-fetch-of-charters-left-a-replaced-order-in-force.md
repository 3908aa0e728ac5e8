# A failed fetch of charters left a replaced order in force

- **Bug:** 7700
- **State:** fixed
- **Found by:** a model that read the fix of bug 7038; shown in tests, not with real processes
- **Tests:** `TestAFailedFetchOfChartersLeavesNoReplacedOrderInForce`, `TestAProxyThatCannotFetchANewErasChartersServesNoGivenUpBatch`

**How it showed.** An order was replaced by one that kept a later charter, with a new operator and new validators. A new client's first requests for that charter failed. It obeyed the replaced order for good, and never followed the chain.
And a proxy whose live nodes showed a block of a new era, but did not give its charters, went on serving a given-up batch.

**Cause.** Since the fix of [bug 7038](a-client-that-missed-two-orders-never-learned-the-new-operator.md), a client that could not verify the last order obeyed the earlier ones at once, whatever the reason. One of those voided the charter that it needed.
The order in a live node's status was dropped if the client could verify neither it nor the block.

**Fix.** The earlier orders are tried on a copy of the history, and are obeyed only together with the last. An order that the client has seen and cannot obey puts blocks in doubt, whether or not its node is live.

**Cost.** A live node can now raise the doubt of [bug 7501](a-made-up-order-stops-reads-in-an-outage.md) too. It could before by saying that it was not live.
