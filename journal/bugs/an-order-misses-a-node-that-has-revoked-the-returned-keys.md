# An order misses a node that holds the returned keys as revoked

- **Bug:** 7442
- **State:** open
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAnOrderReachesALateValidatorThatHoldsTheOldKeysAsRevoked`

**How it shows.** All validators rotate, the operator revokes their old keys, and an order gives all that up. A node that starts late without the order's file never gets it. This is what is left of [bug 6730](an-order-misses-a-late-validator-after-all-have-rotated.md).

**Cause, by reading.** The peers go by their old keys again, and the late node calls no revoked key.

**Fix.** None was tried. A revoked key would have to be let in as a guest, to show the order.
