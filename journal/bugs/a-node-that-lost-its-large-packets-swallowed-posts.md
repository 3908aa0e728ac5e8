# A node whose large packets were dropped stayed ready and swallowed posts

- **Bug:** 340
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestAPathThatDropsLargePacketsCostsOneSession`, `TestAFollowerWhoseLargePacketsAreDroppedLosesNoSessionWithANewGateway`, `TestAPartitionLeavesSegmentsLarge`

**How it showed.** A firewall dropped a node's outgoing peer packets of over 1,400 bytes. At a validator every post of 2,000 bytes got 504 after 30 s, while `/readyz` said 200. A follower said 503 after 25 s, and fell behind.

**Cause.** TCP repeated the first large segment in vain, and all else waited behind it. The peer ended the session after 5 s of silence, and the next one met the same end. The node heard its peers throughout, so it did not count as cut off.

**Fix.** The node gets through instead of refusing. When a session ends, it asks the kernel whether its bytes went unacknowledged. If so, and if the peer was heard all along, later sessions with that peer send segments of 512 bytes for ten minutes.
No session ends sooner than before, and nothing new leads to a 503, so a liar or a slow link gains none. A liar can feign the fault, which is why a validator narrows only that peer's sessions.
That was tried for followers too, and a post took 23 s, since a follower replaces its standbys and had to learn of each. So a follower narrows all that it dials.

On real processes, one run each:

| The node | Its first post is saved after | The next ones after |
|---|---|---|
| One of 4 validators, or their follower | 7.8 s, 5.7 s | under 1 s |
| One of 16, or their follower | 7.0 s, 6.4 s | 1 s |
| One of 31, one of 64 | 14 s, 11 s | 1 to 4 s |

With large packets dropped in both directions, a follower's first post took 12.5 s. A validator's got 503 after 10.5 s, and the next was saved in 2 s. Fifteen partitions of 3 to 6 s under load, one-way and both ways, narrowed nothing.

**Cost.** While the fault lasts, those seconds come again every ten minutes. A narrowed session makes a system call for each 512 bytes, and needs more round trips for a blob. A link so bad that TCP times out for seconds in one direction is narrowed too.
A lying standby or upstream can have a follower's new sessions with others narrowed. Only Linux is covered, and not the stretch beyond a SOCKS5 proxy. A path on which both ends are stuck at once looks like a partition, and is narrowed only once one is stuck alone.
