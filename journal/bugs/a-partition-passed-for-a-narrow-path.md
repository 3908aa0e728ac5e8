# A partition passed for a path that drops large packets

- **Bug:** 342
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 340
- **Tests:** `TestHangingUpEarlyInAPartitionLeavesSegmentsLarge`

**How it showed.** About every third time that a follower was cut off, healthy followers warned of their MTU and sent small segments for ten minutes.

**Cause.** The fix of [bug 340](a-node-that-lost-its-large-packets-swallowed-posts.md). Two TCP timeouts take 0.6 s, and a peer counts as silent after 2 s. A follower often hangs up between the two.

**Fix.** The bytes must have been stuck for as long as it takes to notice a silence.

**Cost.** A session that is ended sooner teaches nothing of its path.
