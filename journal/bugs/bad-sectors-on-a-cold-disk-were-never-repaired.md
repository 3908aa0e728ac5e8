# A long run of bad sectors on a cold disk was never repaired

- **Bug:** 10209
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAColdFileThatCannotBeReadIsDamageIfItsDiskAnswers`

**How it showed.** With 80 KiB of bad sectors in a row, a blob got 503 for good, and nothing reported it. No release had the bug.

**Cause.** From 16 pages on, such a read fails with the device's error. On a cold disk every error meant that the disk was offline.

**Fix.** If a read fails twice, and the device gives the folder's [stamp](../cold-folders.md#stamps) before and after the second try, the block is repaired as on the fast disk.
