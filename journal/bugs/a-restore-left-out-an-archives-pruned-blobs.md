# A restore left out an archive's pruned blobs, and exited with 0

- **Bug:** 10311
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARestoreCountsThePrunedBlocksThatTheSettingsKeep`

**How it showed.** An archive was pruned by mistake. With the setting put back, the restore kept that store, and all of the backup's blobs got 410.

**Cause.** What a store lacked was counted from its own first block, whatever the settings kept. The choice among backups had the same gap.

**Fix.** Both count from the first block that the home's settings keep. Both commands also name any backup that has blocks which the store lacks, and say to keep it.

**Cost.** None.
