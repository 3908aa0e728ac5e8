# The runbook's move of a node left its cold folders behind

- **Bug:** 10710
- **State:** fixed
- **Found by:** a model that followed the manual
- **Tests:** `TestACopyOfAHomeChangesNoColdFileAndAMovedHomeKeepsThem`, `TestAnUnmountedFolderIsNeitherDamagedNorExpired`

**How it showed.** After "copy its whole home, and delete the original", an archive gave 503 for 10 of 20 blobs. No release had the bug.

**Cause.** The step was older than cold folders, and did not name `storage.state_dir` either.

**Fix.** It names both, and has the originals deleted only once `barge verify` passes on the new machine. That fails while a cold folder is missing.
