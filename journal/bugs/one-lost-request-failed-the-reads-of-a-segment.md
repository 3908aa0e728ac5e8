# One lost request failed the reads of a segment

- **Bug:** 6822
- **State:** fixed
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestOneLostRequestFailsNoReadOfItsSegment`

**How it showed.** After one unanswered request to the bucket, a segment's frames got 503 for ten seconds.

**Cause.** All readers shared the one load.

**Failed attempt.** A second load begins after a second.

That cured it, but made more loads at a slow store than `TestASlowStoreGivesExpiredFramesWhilePostsGoOn` allows.

**Fix.** A request of a load is made once more when it is overdue: after three times as long as the store's last one took, and at least a second. A store that is always slow gets no repeats.

**Cost.** One more request when the store suddenly slows down. A lost request for a blob still fails its own read, and no other.
