# A leaver returned with a voting key that it had retired

- **Bug:** 7640
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestALeaverIsNotProposedAgainWithAVotingKeyThatItRetired`, `TestARetiredVotingKeySignsNoReadiness`

**How it showed.** A validator rotated, moved to a signer, and rotated there. It was removed, and added again with its node's `contact.json`. It then voted with the key that had been on the node's machine, which was never erased (G4, KY12).

**Cause.** That file was stale, and the fix of [bug 3219](a-leaver-that-has-rotated-cannot-be-added-again.md) refused only a retired network key.

**Fix.** `barge charter propose` refuses a voting key that a rotation has replaced. No node or signer signs a readiness with one, so an earlier release's proposal waits too. No block's validity depends on this.

**Cost.** A key that a thief has rotated away cannot come back either. Its validator needs a new home.
