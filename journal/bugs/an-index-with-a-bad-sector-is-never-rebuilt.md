# An index with a bad sector is never rebuilt

- **Bug:** 2904
- **State:** fixed
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestAnIndexWithABadSectorIsRebuilt`

**How it shows.** One sector of one table is unreadable. Reads that need it get 503 while the node is ready, and it exits once its own work needs the sector. On btrfs or ZFS all rot shows in this way.

**Cause.** `fuse.corrupt` never takes an error of the system for damage, so that a failing disk costs no data.

**Fix.** [A bad sector now reads as zeros](a-bad-sector-under-a-blob-keeps-a-node-down.md), if the device answers other reads. Pebble's checksum then fails, and the index is set aside and rebuilt.

**Cost.** A sector that would have become readable again costs a rebuild.
