# An old order ended a verifier

- **Bug:** 6660
- **State:** fixed
- **Found by:** a model that tested the changes to orders
- **Tests:** `TestNoOrderEndsAVerifierWhoseFirstCharterStands`, `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`

**How it showed.** Anybody could give a verifier a true order from before its deployment. It dropped its first charter, and accepted nothing again.

**Cause.** The fix of bug 2711 let such orders in, while the first charter still counted as one of era 0. A void order did the same if the one that voided it was lacking.

**Fix.** Only an order of a later era than the first can void that charter, and only if the newest order leads back to it without a gap.

**Cost.** None.
