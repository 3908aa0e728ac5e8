# A void charter whose operator's key is lost binds the contract

- **Bug:** 1105
- **State:** partly fixed
- **Found by:** the fix of bug 1100
- **Tests:** `TestTheVerifierLeavesAVoidCharterWhoseOperatorsKeyIsLost`, `TestTheVerifierLeavesAVoidCharterThatItsOwnValidatorsHaveLeft`, `TestRetiredKeysAloneTakeNoCharterBack`

**How it shows.** The verifier has been handed a charter, an order then gives up the block that announced it, and that charter's operator's key is lost. The verifier goes on accepting the blocks that were given up, and no new ones.

**Cause.** The chain goes on under a quorum that the verifier takes for retired. If that could take a charter back, so could whoever buys retired keys.

**Fix.** Most charters keep most validators, whose keys are then not retired. A hand-over of a later era replaces the charters from its number on, if its signers also hold over a third of the newest one's power. One of them is honest, and would not sign unless an order had voided that charter.
A window of time in which the retired quorum alone counts was rejected, since keys are often replaced because they were stolen.

**What is left.** If the void charter replaced two thirds of the keys too, nobody whom the verifier trusts has signed anything about the order. The verifier gets the same calls if thieves have the retired keys. A quorum of the void charter could sign the order, each on its own machine, which is untried.
Nothing less can work: the marked test wants the very call that `TestRetiredKeysAloneTakeNoCharterBack` must refuse.

**Cost.** Such a hand-over compares two rolls. The test prints its gas.
