# Nearly empty blocks passed over an outage's small posts

- **Bug:** 12907
- **State:** fixed
- **Found by:** a model that tested the changes for capacity
- **Tests:** `TestATurnIsOfferedAPartOfTheStaleSmallPostsAndAllFreshOnes`

**How it showed.** After an outage of 10 s among 13 validators, 2,000 small posts within their share went 315 at a time into blocks that had room for 4,096. Five or six honest blocks passed some over, where three may. No release had the bug.

**Cause.** `d7106a38` had each validator offer only a part of its stale small posts, whatever the blocks held.

**Fix.** It does so only while one of the last blocks was full.

**Cost.** Until the first full block after a heal, each proposer is again sent the whole backlog. The [outage among 520 nodes](../capacity.md#the-answers) was measured before this fix.
