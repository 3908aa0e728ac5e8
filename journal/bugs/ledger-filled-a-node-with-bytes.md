# One writer took a node to 2 GB

- **Bug:** 128
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestALedgerKeepsFewBytesThatNobodyWaitsFor`, `TestAFollowerCannotFillAGatewayWithAWholeLedger`, `TestAPostWithinItsShareOutlastsAGatewayThatIsFullOfItsNamespace`

**How it showed.** With `max_blobs` 60, a share of 50 and no quorum, a writer posted for 40 s and got 503 each time. The node grew to 2 GB. A lawful rollup would do the same in five minutes of outage.

**Cause.** [A ledger](backlog-lacked-tokens.md) gave room for five minutes of a share, and the pool kept those bytes although their clients had gone.

**Fix.** A pool of over 24 blocks drops the newest posts that have room only by a token, that nobody waits for and that have not left the node. It remembers their ages. The API bounds the posts whose clients wait. The same run now stays at 281 MB.

A writer that also ran a dishonest follower could still hand a standby its whole ledger. So tokens give room for 24 blocks of a namespace's posts from all followers together, which is more than the standby can offer to any block.
That gets no post within a share refused: while its namespace has tokens for half as many, a post that all standbys refuse stays at its entry node, and is handed over again after each block.

**Cost.** A dropped post is saved only if its client posts it again, as a 503 or a lost connection already asks. While standbys are full of its namespace, a follower may send its foremost posts to them once a block, and those may wait behind younger ones from other followers.
