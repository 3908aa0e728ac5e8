# One writer took a node to 2 GB

- **Bug:** 128
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestALedgerKeepsFewBytesThatNobodyWaitsFor`, `TestAFollowerCannotFillAStandbyWithAWholeLedger`
- **Known issue:** A registered writer that also runs a dishonest follower can make a validator hold up to five minutes of its share, after an outage or a restart. That is 39 MB for each blob a second, so gigabytes on a chain with large blocks.

**How it showed.** With `max_blobs` 60, a share of 50 and no quorum, a writer posted for 40 s and got 503 each time. The node grew to 2 GB. A lawful rollup would do the same in five minutes of outage.

**Cause.** [A ledger](backlog-lacked-tokens.md) gave room for five minutes of a share, and the pool kept those bytes although their clients had gone.

**Fix.** A pool of over 24 blocks drops the newest posts that have room only by a token, that nobody waits for and that have not left the node. It remembers their ages. The API bounds the posts whose clients wait. The same run now stays at 281 MB.

Posts that followers hand over are still kept. An honest follower hands over four blocks' worth at a time, and relies on them. A standby that refused them could refuse a lawful backlog, so this needs room that is counted for each follower, which was not built.

**Cost.** A dropped post is saved only if its client posts it again, as a 503 or a lost connection already asks.
