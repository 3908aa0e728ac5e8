# Bad sectors in a short file stopped every backup and restore

- **Bug:** 12762
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestARunOfBadSectorsInAShortFileStopsNoBackupOrRestore`

**How it showed.** With 17 bad sectors in a row in a segment of 394 KB, no backup was made, and no restore ended.

**Cause.** A failed read counts as 256 KiB, and a drive counted as failing once half of one file was unread.

**Fix.** Up to two such reads count as damage in a file of any size, if the drive gives another file beside it.

**Cost.** Such a run still costs the copy all blocks in those reads.
