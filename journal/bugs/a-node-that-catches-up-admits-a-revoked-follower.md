# A node that is catching up admits a revoked follower

- **Bug:** 78
- **State:** partly fixed
- **Found by:** an independent review of the project's history, in what the journal admits
- **Tests:** `TestANodeThatIsBehindDropsThoseWhomTheRegistryOfAKnownCommitRevokes`, `TestANodeThatIsCatchingUpAdmitsNoRevokedFollower`, `TestANodeThatHasSkippedARevocationSendsFollowersNoLaterBlockUntilItHasTheRegistry`, `TestBlocksThatAreFetchedTogetherWithARevocationAreNotPassedOnToThatFollower`, `TestEarlierRegistriesAreFoundWhileTheOneInForceIsLost`, `TestANodeThatHasOnlyItsKeyAdmitsNoRevokedFollower`

**How it showed.** A validator on an empty disk took a session from a follower that had been revoked.

**Cause.** A node knows only the revocations of the registry that it has reached.

**Fix.** A node that is behind fetches the registry that its highest known commit names, and admits peers by that one. Blocks and posts are still judged by the registry of their height.
So the time is that of a request to an honest peer, and no longer that of catching up.
A node also keeps the last registry that changed the revoked keys in `revoked.bin`, beside its key, and admits by that until it has one as new. So an empty or restored `data/` no longer makes it forget, which is the case that first showed the bug.

What is left is a node that has heard nothing since the revocation, or that has lost that file too. It cannot tell this follower from any other, so to refuse it, it would have to refuse them all until it has caught up. But followers are how a restored quorum learns that the chain has gone further, and that guards against a fork. The last test shows that case, and is expected to fail.

**A validator must listen in that case.** Take two networks that differ only in whether the operator has revoked the follower. In both, the validators are restored, with their whole homes, from backups that are older than that, and the follower alone has the chain.
A validator has the same disk in both, and the follower can send it the same bytes, so it acts alike. Where there was no revocation it must listen, or it signs a second block for a height. So it listens in both. Nothing on an empty disk could say otherwise.
The refusal was tried all the same: validators hung up on all followers until they voted. `TestAQuorumRestoredFromBackupsBelievesAFollower` then failed in 6 seeds of 12, with a 404 for a saved blob, which is worse than this bug.

**A second fix [was undone](a-node-that-was-behind-starved-its-followers.md).** In `75591e9` a node sent followers blocks only while it held the registry that its highest known commit names. A tester showed on real processes that this starved lawful followers.
While the operator made one change after another, a node that was behind never held that registry, and withheld even its old blocks: for over 30 s at a time, and for good once its own upstream was gone. That is worse than serving a revoked follower.

**A third fix decides by the block.** A follower is sent a block, by the stream or by sync, only if the node holds the registry of that height or a later one, and that does not revoke it.
A node that catches up block by block always holds it, since each registry comes in an earlier block, so no run of changes can starve a follower. It lacks it only after a jump over expired blocks or damage to the file, and for blocks that it holds above its tip.
Its reply then says that it withholds, so no archive takes the block for lost. Validators are always served, and so are headers, certificates and registries, which nodes need to get that far.

**A fourth fix failed.** A node might listen to every follower, but give none a block until it has committed one since its start. Four tests of `catchup` then failed, among them `TestAValidatorThatWaitsForABlockThatNoPeerCanSendServesThoseThatItHas`.
A node that stands still may have the only copy of its blocks, and lawful followers and archives would never get them. It sees the same whether the chain has halted, or has gone on and revoked the asker. The rule also leaves the session open, and guards only blocks that the follower was entitled to when they were made.

**A follower must call it if it is the only contact.** On an empty home it has the same disk whether or not that contact is revoked, and learns nothing unless it calls.

**Untried: a follower could refuse its calls** until a contact has answered. That would not help if the contacts are behind or lie, and while they are down the follower could no longer get the chain from an honest one that calls.

**Cost.** A node that is behind a change fetches that registry once more. Each revocation writes one file outside `data/`. One that was made on a branch that a fork has abandoned holds until the chain reaches its sequence number or [revokes another follower](a-given-up-revocation-kept-later-ones-out.md), or the file is deleted. If only a revoked follower has the blocks that it lacks, it no longer gets them.
A node that lacks the registry in force sends followers none of the blocks that it governs until a peer has sent it [or a later one](a-node-that-had-jumped-withheld-its-blocks.md), which usually takes under a second. If no peer has it, they must get those blocks elsewhere.
