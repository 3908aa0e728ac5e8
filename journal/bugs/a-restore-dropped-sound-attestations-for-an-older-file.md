# A restore dropped sound attestations for an older file

- **Bug:** 12901
- **State:** fixed
- **Found by:** a model that tested the fixes of backups
- **Tests:** `TestARestoreJoinsTheSoundSlotsOfADamagedFileFromEveryBackup`

**How it showed.** One bit rotted in an archive's file of attestations. The backup said so, but the restore then lost up to 255 sound attestations by retired keys, and the next backup exited with 0. No release had the bug.

**Cause.** The fix of [12760](a-backup-exits-with-0-without-a-file-that-is-no-blob.md) took the last copy without a complaint in place of the damaged one. That copy may be from before most of the file was written.

**Fix.** The newest copy comes back. Its empty and damaged slots are then filled from each earlier backup, as far back as the last without a complaint.

**Cost.** None.
