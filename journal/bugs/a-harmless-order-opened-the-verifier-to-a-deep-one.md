# A harmless order opened the verifier to a deep one

- **Bug:** 7462
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestAnOrderThatEveryNodeRefusesVoidsNothingInTheVerifier`, `TestAnEndorsementLetsNoOrderGoFurtherBackThanItsCharter`

**How it showed.** The nodes took a harmless order. With a block of its era, the verifier took another order of the same number, which voided an expired charter.

**Cause.** In the fix of [bug 5038](the-operators-key-alone-voids-any-block-in-the-verifier.md), any attestation of an era lifted the limit.

**Fix.** Only one by the charter to which the order returns does, or by an earlier one. A later one allows only the 63 blocks after the announcement, where there may be no blob to prove. So does one of those 63, since a harmless order may have come while the next charter was pending.

**Cost.** With any shown era whose order the verifier lacks, the operator's key could still void those 63 blocks ([bug 7523](a-shown-era-opens-a-charters-last-blocks.md)). An endorsement has since taken the place of the shown block.
