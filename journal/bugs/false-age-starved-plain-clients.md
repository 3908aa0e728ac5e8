# One client's false ages starved the others at its node

- **Bug:** 127
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestAClientsWordAgesAPostByOneFailoverAtMost`

**How it showed.** A stranger kept 14 posts waiting, each with `Barge-Waited: 30000`. A plain client of the same name at that node got 504 after 30 s.

**Cause.** [The node believed 30 s](post-lost-its-age-at-another-node.md) from anybody, and its posts in one name go oldest first.

**Fix.** It believes 4 s, which covers a failover. In the same run the plain client now has its receipt in 6 to 7 s.

**Cost.** A post that moves to another node after more than 4 s loses the rest of its age. A false claim can still put others back by 4 s.
