# A cold file that was cut short passed for whole

- **Bug:** 12403
- **State:** fixed
- **Found by:** a model that read the journal
- **Tests:** `TestAFileThatWasCutShortInAMoveOfItsFolderIsOnRecordBeforeTheDiskCounts`

**How it showed.** In a test, a folder whose last file was cut short, as by an interrupted copy, arrived with no damage on record. The operator could then have destroyed the original. No release had the bug.

**Cause.** The survey went by the markers, since it must not wait for a cold disk.

**Fix.** Whenever a folder turns up, its own chore asks for every file's length, and has the store survey its blocks by those. The disk counts as readable only afterwards.

**Cost.** After each start and remount, one `stat` for each file and one more survey for each folder, before the node is `live`. That was not measured on a hard disk.
