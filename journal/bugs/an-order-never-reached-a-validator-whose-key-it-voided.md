# An order never reached a validator whose key it had voided

- **Bug:** 6254
- **State:** fixed
- **Found by:** the seeded test of an operator's actions
- **Tests:** `TestAnOrderReachesAValidatorWhoseNetworkKeyItVoids`

**How it showed.** An order undid a validator's rotation. That validator was started without the order, after the chain had moved on. It stayed out for good: "the key is not a validator's".

**Cause.** It went by the void network key, so its peers refused its calls, and it refused theirs to the old key. Its forwards told them the new key, but only a node that was not live dialed such a key.

**Fix.** It [knocks with its forwards](a-returning-validator-refuses-a-newcomer-that-has-rotated.md), and gets the order as a guest. That has replaced a first fix, in which every node with an order dialed such keys.
Having the validator fall back on its earlier key was not tried. Any peer's refusal could then make it give up its identity.

**Cost.** Whoever holds an admitted key can keep one guest's session open.
