# A block that had waited in a socket hid a pause

- **Bug:** 187
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestABlockThatHasWaitedThroughAPauseDoesNotHideIt`

**How it showed.** A follower was paused for twice the window, and was cut off when it resumed. It served blobs that the others refused with 410, for most of another window. The bytes were right.

**Cause.** A node that is not live doubts an old blob by the time since its last commit. On resuming it committed a block from the start of the pause, and so forgot the pause.

**Fix.** A block that is not new by the node's time takes off only the time since its parent. That rests on the blocks' dates alone, so a node whose clock is wrong still serves its blobs.

**Cost.** None.
