# The contract could not take an unsigned order, or one of an earlier operator

- **Bug:** 1100
- **State:** fixed
- **Found by:** a reading of the attestations against their design
- **Tests:** `TestTheVerifierTakesAnOrderThatWasGivenWithoutTheOperatorsKey`, `TestAReplacedOperatorsKeyCountsOnlyForItsOrdersThatAreLacking`, `TestNoOrderOfAReplacedOperatorsKeyTakesItsReplacementBack`

**How it showed.** The operator's key was lost, so every node was given an unsigned order. The verifier went on accepting the blocks that were given up, for good. So it did if an order had been left out, and the operator's key had changed since.

**Cause.** It took an order only from its newest charter's operator, and a charter only in an era whose order it had. The charter that replaced the lost key was of the new era.

**Fix.** A quorum of the newest charter may hand over in any later era. It could always appoint an operator, so that trusts nobody more. The new operator then signs the old order: `barge contract order --operator-key`.
The operator of the order's own time counts too, as at a node, but only for an era that a charter or an order names, and its order drops no charter. So a stolen key that was replaced can do nothing once the verifier is current.

**Rejected.** Inferring the order from the new era's first attestation needs no operator. But an attestation does not say which earlier orders were replaced, so the verifier could void true blocks. [Bug 1105](a-void-charter-with-a-lost-key-binds-the-contract.md) is what remains.
