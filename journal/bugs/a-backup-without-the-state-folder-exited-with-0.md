# A backup without the state folder exited with 0

- **Bug:** 12765
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestALinkIntoADiskThatIsAwayIsFollowed`, `TestAStateFolderThatHasGoneIsMissingAndComesFromAnEarlierBackup`

**How it showed.** `storage.state_dir` was a link into a disk that was not mounted. The backup and its restore both went without that folder, and gave no warning.

**Cause.** That of [12763](a-first-backup-without-the-stores-disk-exited-with-0.md). Also, an absent state folder counted as empty.

**Fix.** An absent one is named as missing if it is a link, or if the backup before had it or missed it. A restore then takes it from an earlier backup.

**Cost.** None.
