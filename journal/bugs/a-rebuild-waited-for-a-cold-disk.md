# A rebuild waited for a cold disk although the catalog was whole

- **Bug:** 10212
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestARebuildLeavesOlderBlocksOnAColdDiskThatIsAwayForLater`, `TestARebuildHeedsAFolderThatHasMovedOrIsLost`

**How it showed.** A validator that had skipped blocks lost its index while a cold disk was away. It did not vote, even after `barge cold lost`. No release had the bug.

**Cause.** A skipped block has no entry in the catalog, like one whose entry is lost, so the rebuild searched the segments for it. And no folder was tended during a rebuild.

**Fix.** The rebuild takes such older blocks for skipped, and notes in `blobs/unclaimed/` which segments it could not read. An adoption searches those once the disk is back, and until then no block is called gone. Folders are found and given up during a rebuild too.

**Cost.** As after any rebuild that sets something aside, the operator removes that folder.
