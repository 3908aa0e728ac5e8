# In an outage a token holder's 503s were missing from the metric of posts

- **Bug:** 248
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 97
- **Tests:** `TestA503ForLackOfRoomIsCountedOnce`

**How it showed.** Without a quorum, 60 valid posts of a token whose share was full got 503, and `barge_posts_total` counted 3.

**Cause.** The API counted only its own 429s. It turns those into 503s while the node cannot commit, and the replica never saw these posts.

**Fix.** They are counted as `unavailable`, once.

**Cost.** None.
