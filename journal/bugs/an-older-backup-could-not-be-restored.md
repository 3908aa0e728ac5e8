# A backup without proofs could not be restored

- **Bug:** 7440
- **State:** fixed
- **Found by:** a model that tested the fixes of backups and rotations
- **Tests:** `TestTheRunbookRestoresABackupWithoutProofs`

**How it showed.** The runbook's restore of any earlier backup failed, and left the store marked as unfinished. No release had this.

**Cause.** [The fix of bug 7060](a-backup-lacked-the-attestations.md) relied on `--ignore-missing-args`, which excuses only a missing last part of a path.

**Fix.** The script tests for the folder.

**Cost.** None.
