# An order misses a node that holds the returned keys as revoked

- **Bug:** 7442
- **State:** fixed
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAnOrderReachesALateValidatorThatHoldsTheOldKeysAsRevoked`, `TestARetiredKeyThatIsRevokedIsOnlyAsked`

**How it shows.** All validators rotate, the operator revokes their old keys, and an order gives all that up. A node that starts late without the order's file never gets it. This is what is left of [bug 6730](an-order-misses-a-late-validator-after-all-have-rotated.md).

**Cause.** The peers go by their old keys again, and the late node calls no revoked key.

**Fix.** A node calls a validator's earlier key even if that is revoked, as long as the validator's last key is not. It only asks: it sends its standing and questions about charters, and hears charters and orders, which prove themselves. A revoked key that calls is refused as before.

**Cost.** A thief of a revoked key who also sits at its validator's address learns the number and ID of the caller's charters.
