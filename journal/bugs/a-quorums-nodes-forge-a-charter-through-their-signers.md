# A quorum's nodes forge a charter through their signers

- **Bug:** 4302
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestACharterThatNobodyHasApprovedIsNotLearned`, `TestACommitAloneMakesNoCharter`

**How it showed.** Three nodes of four are taken over, and their signers are not. The signers precommit a header that announces a stranger as the only validator, with no approval and no signature of the operator. An untouched validator accepts that link.

**Cause.** `Genesis.Learn` counts no approvals, since a quorum could have forged them anyway. With remote signers it could not.

**Fix.** Every link is checked for the operator's signature, a quorum's approvals, its era and the charter that it follows, or for the old voting key's signature on each rotation. Validators have always checked the same before they voted, so no stored link becomes invalid.

**Cost.** Verifying a link takes about twice as many signature checks.
