# One lost request failed the reads of a segment

- **Bug:** 6822
- **State:** open
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestOneLostRequestFailsNoReadOfItsSegment`

**How it showed.** After one unanswered request to the bucket, a segment's frames got 503 for ten seconds.

**Cause.** All readers shared the one load.

**Failed attempt.** A second load begins after a second.

That cured it, but made more loads at a slow store than `TestASlowStoreGivesExpiredFramesWhilePostsGoOn` allows.
