# A quorum's nodes forge a charter through their signers

- **Bug:** 4302
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestACharterThatNobodyHasApprovedIsNotLearned`

**How it shows.** Three nodes of four are taken over, and their signers are not. The signers precommit a header that announces a stranger as the only validator, with no approval and no signature of the operator. An untouched validator accepts that link.

**Cause.** `Genesis.Learn` counts no approvals, since a quorum could have forged them anyway. With remote signers it could not.

**Suggested fix, untried.** Have `Learn` check the signatures of the approvals, the operator and the rotations. The link has them all.
