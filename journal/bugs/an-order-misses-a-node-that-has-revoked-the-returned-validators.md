# An order misses a node that holds the returned validators as revoked

- **Bug:** 7782
- **State:** open
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestARemovedValidatorThatIsRevokedIsAskedForAnOrder`

**How it shows.** A charter replaces validators, the operator revokes their keys, and an order gives all that up. A node that starts late without the order's file, and knows no other running node, never gets it.

**Cause.** [The fix of bug 7442](an-order-misses-a-node-that-has-revoked-the-returned-keys.md) calls a revoked key only if a rotation has replaced it with a good one.

**Fix.** None was tried. The same one-way session could serve. But every node would then keep calling its revoked former contacts, which needs more testing than there was time for. Copy `order.json` to the late node.
