# The verifier waits for an order that nobody kept

- **Bug:** 7464
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestAnUnsignedOrderCanStillBeHadAfterTheNext`

**How it shows.** An unsigned order is followed by another, before the verifier got the first. Nobody has its file any more, and the verifier says `LacksOrder` for the kept blocks from before it.

**Cause.** Nodes keep only signed orders. Since the fix of [bug 5016](the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md) the verifier waits for a lacking one. It used to accept the given-up blocks with the kept ones, which is worse.

**Fix.** A node that starts under an unsigned order copies it to `order-ERA.json` in its state folder. `barge contract order --operator-key` signs that. The guide also says how to remake one that was lost earlier.

**Cost.** One file for each unsigned order. Kept blocks still wait until the operator has signed it, since the verifier cannot tell them from given-up ones.
