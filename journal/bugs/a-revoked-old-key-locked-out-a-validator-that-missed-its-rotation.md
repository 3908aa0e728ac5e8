# A revoked old key locked out a validator that had missed its rotation

- **Bug:** 12202
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAValidatorWhoseOldKeyIsRevokedAsksForChartersByItsNewOne`, `TestACallToARevokedKeyDoesNotKeepItsValidatorFromTryingTheNewOne`

**How it showed.** After a break-in a node was stopped, its network key was rotated, and the old one was revoked. The node had the new key in `keys/`, but stayed at its old height for good. With a signer, its status even advised a rollback.

**Cause.** A node takes its new key only once it has seen the charter and a commit under that. It asks for those by its old key, and [a revoked key is told nothing](an-order-misses-a-node-that-has-revoked-the-returned-keys.md).

**Fix.** A validator that a peer refuses as revoked calls that peer again by each other network key in `keys/`. The session carries only what a guest's does, and ends after 5 s. Peers also call the old key, and that session would keep the node from calling. So it ends one that has claimed a later charter and not shown it within 5 s.

**Cost.** A validator with a spare key that stays behind in charters for another reason loses each session that a peer has opened after 5 s, until it has opened one itself.

**Wrong guesses.** Telling the revoked key its charters would have weakened a revocation, and whoever holds that key could have displaced the node's sessions. Changing to the spare key at all peers would have let one false refusal cut a validator off.
