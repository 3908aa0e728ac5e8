# A follower ten hops from a validator is never fed, and takes no post

- **Bug:** 268
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 239
- **Tests:** `TestAFollowerAtTheEndOfALongLineTakesPosts`, `TestARingThatIsLongerThanARouteDoesNotVouchForItself`, `TestANodeFeedsNoAncestorAndNobodyWhileItIsUnfed`, `TestAFollowerMovesOnlyToABetterUpstream`

**How it showed.** A firewall let each follower of a line reach only its neighbours. With a block every 5 s, the first nine saved posts and the tenth none. It did so before the fix of bug 239 too.

**Cause.** A heartbeat names at most ten nodes through which its sender is fed, so the ninth follower accepts no child. Without an upstream or a validator, the tenth has no source that vouches for a quorum.

**Fix.** The lists in a heartbeat no longer bound the line. A lineage names the validator and the last nine followers, and a node that is further down is asked last, but takes children.
The hearsay had the same bound, which was what ended a long ring. It now counts its hops, and keeps one far key until they have doubled, so a ring of [up to 128 followers](a-forged-count-of-hops-hid-a-ring.md) finds itself within a few laps.
Four tests that asserted the old bound now assert this rule.

**Cost.** One more field in a heartbeat, in protocol `/barge/4`. A ring of more than ten followers takes up to three laps of heartbeats to find itself, and not ten hops.
Every hop adds to the time of a post and of an inquiry, and an inquiry's path has room for 64 hashes. So very far down a read of what the chain does not hold gets 503, and not 404.
