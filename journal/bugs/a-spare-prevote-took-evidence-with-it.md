# A prevote that was never verified took evidence with it

- **Bug:** 1180
- **State:** fixed
- **Found by:** a second reading of the verifier
- **Tests:** `TestASparePrevoteIsEvidenceInEveryOrderOfArrival`

**How it showed.** A validator sent two prevotes for one round and a precommit. In two of the six orders of arrival, a node that already had the polka kept no evidence.

**Cause.** A prevote that came after its polka was dropped unverified once its precommit followed, even if it conflicted with an earlier one. A later one then had nothing to conflict with.

**Fix.** A signer's second prevote is always verified. The last dropped one of each signer is kept, and verified if a conflicting one comes. Honest votes cost no more signature checks than before.
