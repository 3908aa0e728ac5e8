# An order misses a node that holds the returned validators as revoked

- **Bug:** 7782
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestARemovedValidatorThatIsRevokedIsAskedForAnOrder`, `TestARemovedValidatorThatIsRevokedIsAskedOnlyUntilThereIsANewBlock`, `TestAnOrderReachesALateNodeThatHoldsItsOnlyContactAsRemovedAndRevoked`

**How it shows.** A charter replaces validators, the operator revokes their keys, and an order gives all that up. A node that starts late without the order's file, and knows no other running node, never gets it.

**Cause.** [The fix of bug 7442](an-order-misses-a-node-that-has-revoked-the-returned-keys.md) calls a revoked key only if a rotation has replaced it with a good one.

**Fix.** A node calls a removed validator among its contacts in the same one-way session, even if its key is revoked. It does so only until it has a new block, so no running node keeps calling.

**Cost.** At each start, a thief of such a key who sits at its address learns the number and ID of the caller's charters. A node that ran through the revocation, and was cut off during the order, must be restarted.
