# A backup whose retired key was deleted could not be restored

- **Bug:** 10302
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARestoreDoesWithoutARetiredKeyButNotWithoutOneInUse`, `TestARestoreTakesADamagedFileOfTheHomeFromAnEarlierBackup`, `TestARestoreNoticesARottenBackup`

**How it showed.** The operator deleted a retired key from the backups, as the manual and the log ask. Every restore then failed at that file, before the settings and the store.

**Cause.** Any missing or damaged file of the home ended the restore.

**Fix.** The restore looks for a copy with the same checksum in the earlier backups, and otherwise goes on. At the end it fails for any file but a deleted key. The check that follows fails if the newest charter names that key.

**Cost.** After a restore that has failed for one file, the node can be started without it. It is then no worse off than after a restore from a backup that is older than the file.
