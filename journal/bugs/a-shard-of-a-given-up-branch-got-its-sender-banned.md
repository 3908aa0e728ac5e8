# A shard of a given-up branch got its sender banned

- **Bug:** 13361
- **State:** fixed
- **Found by:** `TestSeedsOfDisasters`, on seed 13351189
- **Tests:** `TestAShardOfAGivenUpBranchGetsNobodyBanned`

**How it showed.** A validator that had missed an order connected, and sent the shards of its own next height before it heard of the order. Two seconds later it had rejoined, and a peer banned it for an invalid signature.

**Cause.** A shard names no era. The peer kept those until the new branch reached their height, and checked them against that branch's proposer.

**Fix.** A session begins with the sender's highest commit. If the order gives that up, the session's shards are dropped unread.
