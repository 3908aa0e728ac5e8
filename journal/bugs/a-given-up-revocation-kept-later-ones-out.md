# A revocation on blocks that were given up kept later ones out of revoked.bin

- **Bug:** 267
- **State:** fixed
- **Found by:** a tester of the fix of bug 78
- **Tests:** `TestARevocationOnGivenUpBlocksKeepsNoLaterOneOut`

**How it showed.** Registry 3 revoked one follower, and its blocks were given up. The new chain revoked another in registry 1, and no node wrote that to `revoked.bin`. A validator on an empty `data/` had a session with the second follower at once.

**Cause.** A node took the registry with the higher sequence number for the later one, which holds only within one branch.

**Fix.** A live node has the chain's current registry. If that revokes a follower whom the kept one admits, it replaces the kept one whatever their numbers.
Being live is not enough, since a node that is a few blocks behind a revocation is live too, and must not forget it.

The tester also found that `TestANodeThatIsCatchingUpAdmitsNoRevokedFollower` passed 12 runs of 13 without the fix of bug 78. It and its marked twin now go on to restart the follower on an empty disk too, so that it has no registry to give itself away with.

**Cost.** A follower that only the given-up blocks revoked is admitted again from then on, as the chain says. Until the node is live, it still goes by the higher number. No message or file format has changed.
