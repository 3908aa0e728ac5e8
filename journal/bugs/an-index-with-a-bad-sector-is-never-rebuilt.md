# An index with a bad sector is never rebuilt

- **Bug:** 2904
- **State:** open
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestAnIndexWithABadSectorIsRebuilt`

**How it shows.** One sector of one table is unreadable. Reads that need it get 503 while the node is ready, and it exits once its own work needs the sector. On btrfs or ZFS all rot shows in this way.

**Cause.** `fuse.corrupt` never takes an error of the system for damage, so that a failing disk costs no data.

**Suggested fix, untried.** If one range of the index keeps failing while the other files work, set the index aside and rebuild it. That deletes nothing.
