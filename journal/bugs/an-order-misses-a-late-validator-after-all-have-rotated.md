# An order misses a late validator after all have rotated

- **Bug:** 6730
- **State:** open
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAnOrderReachesALateValidatorAfterAllHaveRotated`

**How it showed.** An order undoes a rotation of every validator. One starts late, without the order's file, and stays out for good. This is what is left of [an earlier bug](an-order-never-reached-a-validator-whose-key-it-voided.md).

**Cause.** It dials its peers by their void keys, and no forward leads from those. They dial it by its old key and hear of the successor, but a live node ignores that.

**Why it is open.** No fix has been tried. The node would have to dial keys that it knows as retired, and take only an order from them. Until then, copy `order.json` into its home and restart it.
