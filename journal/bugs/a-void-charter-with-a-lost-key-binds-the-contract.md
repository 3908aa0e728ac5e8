# A void charter whose operator's key is lost binds the contract

- **Bug:** 1105
- **State:** fixed
- **Found by:** the fix of bug 1100
- **Tests:** `TestTheVerifierLeavesAVoidCharterWhoseOperatorsKeyIsLost`, `TestTheVerifierTakesAnOrderOnTheWordOfTheCharterThatItUndoes`, `TestTheVerifierLeavesAVoidCharterThatItsOwnValidatorsHaveLeft`, `TestRetiredKeysAloneTakeNoCharterBack`

**How it showed.** The verifier has been handed a charter, an order then gives up the block that announced it, and that charter's operator's key is lost. The verifier goes on accepting the blocks that were given up, and no new ones.

**Cause.** The chain goes on under a quorum that the verifier takes for retired. If that could take a charter back, so could whoever buys retired keys.

**A first fix.** Most charters keep most validators, whose keys are then not retired. A hand-over of a later era replaces the charters from its number on, if its signers also hold over a third of the newest one's power. One of them is honest, and would not sign unless an order had voided that charter.
A window of time in which the retired quorum alone counts was rejected, since keys are often replaced because they were stolen.

That did not help if the void charter had replaced two thirds of the keys too. Nobody whom the verifier trusted had then signed anything about the order, and it got the same calls as if thieves had the retired keys.

**Fix.** The void charter's quorum signs an [endorsement](../endorsements.md) of the order, and `obey` takes that in place of the operator's signature. That quorum could always appoint an operator, so the verifier trusts nobody more. It exists whenever the chain goes on, since [no era begins without it](a-validator-that-an-order-missed-can-revive-the-given-up-branch.md).

**Cost.** One more call, of 323,000 gas with 120 validators. The signers of that charter need an unsigned order in their own homes. Only a newly deployed verifier has the fix.
