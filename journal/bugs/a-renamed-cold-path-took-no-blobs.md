# A cold disk that was named by another path took no more blobs

- **Bug:** 10215
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAColdDiskThatGetsAnotherNameGoesOnTakingSegments`

**How it showed.** `storage.cold` was changed from a link to the mount point. Nothing moved any more, and nothing was logged. No release had the bug.

**Cause.** The folder stayed with the old path, which still led to it. The new path saw its ID, and waited for it to go missing there.

**Fix.** The record follows if both paths lead to one inode. A disk that has only a copy of a folder gets one of its own, and a wait is logged and shown as `refused`.
