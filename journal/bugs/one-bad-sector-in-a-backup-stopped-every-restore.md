# One bad sector in a backup stopped every restore

- **Bug:** 10305
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestABadSectorInABackupCostsARestoreOnlyItsFile`, `TestALongRunOfBadSectorsCostsOnlyItsBlocks`

**How it showed.** Each restore ended at a segment that all backups shared. No node started on what it left, so the sound blobs were out of reach too.

**Cause.** Only a missing file or a wrong checksum counted as damage.

**Fix.** The backup is read through package `sectors`. The sector becomes zeros, which fail the checksum, and the rest is restored. So does a longer run, up to 16 MiB or half of the file.

**Cost.** None. A drive that fails as a whole is still an error, and the restore can be repeated.
