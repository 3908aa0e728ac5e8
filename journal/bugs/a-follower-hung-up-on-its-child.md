# A follower hung up on its child

- **Bug:** 290
- **State:** fixed
- **Found by:** an independent review of the followers' trees
- **Tests:** `TestAFollowerDoesNotHangUpOnAFollowerThatItFeeds`

**How it showed.** In a scripted test two followers listed each other, and one fed the other. When the first found better standbys it ended their session, so the second lost a working upstream, and held that against it.

**Cause.** Two nodes have one session, and a follower hung up as soon as its own search had no more use for a node. It did the same to a child that it had dialed as a neighbour, or for sync.

**Fix.** The hangup waits until that node is no longer a child.

**Cost.** Up to four sessions last longer. A node that is no child, and has this one only as a standby or a neighbour, still loses the session. It calls again or takes another, as after any lost session.
