# An archive ignored its old cold folders, and told the operator to delete them

- **Bug:** 12402
- **State:** fixed
- **Found by:** a model that read the journal
- **Tests:** `TestAnArchiveThatLosesItsFastDiskGetsItsBlobsFromItsOldColdFolder`, `TestAFolderThatWasDeclaredLostRepairsItsBlocksWhenItComesBack`, `TestARunningNodeRepairsItsBlocksFromAColdFolderThatTurnsUp`

**How it showed.** An archive that had lost its fast disk lacked the blobs that lay in its cold folders, which the log named for deletion. And after `barge cold lost`, a tester's archive gave 503 for 15 of 30 blobs although their disk was back. No release had the bug.

**Cause.** A folder without a record was never read.

**Fix.** An adoption also reads every folder on the cold disks that no store uses, and takes the blobs that its own headers bear out. It changes nothing there. The log says that they may be the only copies.

**Cost.** Such blobs are copied, so they need room twice. While the folders stay, a keeper that lacks blocks reads them at each start, and any node does when more blocks are damaged.
