# A void charter whose operator's key is lost binds the contract

- **Bug:** 1105
- **State:** open
- **Found by:** the fix of bug 1100
- **Tests:** `TestTheVerifierLeavesAVoidCharterWhoseOperatorsKeyIsLost`

**How it shows.** The verifier has been handed a charter, an order then gives up the block that announced it, and that charter's operator's key is lost. The verifier goes on accepting the blocks that were given up, and no new ones.

**Cause.** The chain goes on under a quorum that the verifier takes for retired. If that could take a charter back, so could whoever buys retired keys.

**Untried.** A quorum of the void charter could sign the order, each on its own machine.
