# One read-only cold disk kept a refill from ending

- **Bug:** 10214
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestADiskOnWhichAWriteHasFailedGetsNoFileUntilOneSucceeds`

**How it showed.** With one disk lost, one read-only and one sound, the last block had not come back after 60 to 90 s. No release had the bug.

**Cause.** The next turn after a failed write called the disk `ok` again, so the retry chose it again.

**Fix.** After a failed write or move, a disk gets no file until a new [stamp](../cold-folders.md#stamps) has been written to it. One that refuses all writes is `read-only`, and its blobs count as readable.
