# An unmounted disk left a hidden hole in the archive

- **Bug:** 2901
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFolderFailsWhileAnotherIsInItsPlace`, `TestWhatWentToAnotherStoreIsFetchedAgain`, `TestAStoreThatIsSwappedInTheMiddleOfASaveIsChecked`

**How it showed.** The archive's disk was away for 8 s. The proxy stayed ready and reported no gap, and 8 of 14 frames were lost.

**Cause.** A put made the whole tree again below the mount point. The progress in memory was then written to the real disk.

**Fix.** A folder has an empty file with a random name. Each put, and each answer of "missing", requires it. Device and inode numbers were rejected, since they can change when the same disk returns.
Each save also reads the progress first. If that is not what the process wrote, all heights are checked again, and a store with no segment at all is not used.
Two versions failed their test. In one the check emptied the progress, after which the wrong store passed for a new one. In the other a swap between the read and the put went unseen, in one run of four. A second object, `stamp`, now shows that.

**Cost.** A get for each save, and a put and a get every 10 s. An archive that is emptied under a running proxy needs a restart. A copy that is only seconds old can still be swapped in unnoticed, until the periodic check of the window.
