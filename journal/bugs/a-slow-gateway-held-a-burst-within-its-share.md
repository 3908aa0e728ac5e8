# One slow gateway held back a burst within its share

- **Bug:** 4800
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 1063](posts-crowd-out-shards-on-slow-links.md)
- **Tests:** `TestALargeBurstWithinAShareKeepsItsBackupsWhileBlocksHaveRoom`

**How it showed.** On an idle chain with large blocks, a rollup posted 20 full blobs at a follower with one slow gateway. The last took 17 s, where it had taken 0.8. No release had the bug.

**Cause.** More than 12 full blobs of one namespace counted as a backlog, and so had no backups, however empty the blocks were.

**Fix.** Posts within a share lose their backups only while the chain itself has a backlog.

**Cost.** Such a burst is uploaded three times again. A burst in the commons still goes to one gateway, as does a large one within a share while blocks are full. A slow gateway can hold those for 16 blocks.
