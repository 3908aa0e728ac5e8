# Nearly empty blocks passed over an outage's small posts

- **Bug:** 12907
- **State:** fixed
- **Found by:** a model that tested the changes for capacity
- **Tests:** `TestATurnIsOfferedAPartOfTheStaleSmallPostsAndAllFreshOnes`, `TestATurnIsOfferedAllStaleSmallPostsWithinAShare`

**How it showed.** After an outage of 10 s among 13 validators, 2,000 small posts within their share went 315 at a time into blocks that had room for 4,096. Five or six honest blocks passed some over, where three may. No release had the bug.

**Cause.** `d7106a38` had each validator offer only a part of its stale small posts, whatever the blocks held.

**Fix.** It does so only while one of the last blocks was full, and never for posts within a registered share. The first condition alone was tried first, and the finder then had nine or ten blocks pass them over amid a flood of the commons.

**Cost.** Each proposer is again sent the whole backlog of the namespaces with shares. The [outage among 520 nodes](../capacity.md#the-answers) had shares, and was measured before this fix. Without the limit, an earlier build carried only 20 MB/s in the first 9 s after the heal, so the backlog may now last some seconds longer.
