# A node that is catching up admits a revoked follower

- **Bug:** 78
- **State:** open
- **Found by:** an independent review of the project's history, in what the journal admits
- **Tests:** `TestANodeThatIsCatchingUpAdmitsNoRevokedFollower`
- **Known issue:** A node that is behind a revocation, as after an empty disk, admits that follower until it has caught up. The follower can then do what any lying follower can.

**How it showed.** A validator on an empty disk took a session from a follower that had been revoked.

**Cause.** A node knows only the revocations of the registry that it has reached.

**Fix.** None yet. A node that has heard nothing since the revocation cannot tell this follower from any other, so to refuse it, it would have to refuse them all until it has caught up. But followers are how a restored quorum learns that the chain has gone further, and that guards against a fork. What can be done is to shorten the time: take the revocations from the first certified header that a peer shows, before the blocks below it. That has not been tried.

**Cost.** None.
