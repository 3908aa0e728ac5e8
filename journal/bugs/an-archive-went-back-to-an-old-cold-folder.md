# A short unmount sent an archive back to an old copy of its cold folder

- **Bug:** 10205
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAnOldCopyOfAFolderNeverTakesItsPlace`, `TestAFolderArrivesOnlyWithAllItsFiles`

**How it showed.** A folder had been moved, and the old disk was in use again. After the new one was unmounted for 5 s, three quarters of the blobs got 503 for good. No release had the bug.

**Cause.** A missing folder was taken to be wherever its ID turned up. The newer files then counted as lost, and their markers were dropped.

**Fix.** A folder whose [stamp](../cold-folders.md#stamps) is older than the record is `refused`, also at its own path. One at another path must have every unexpired file too. If only such a copy is left, the operator declares the folder lost, and the node repairs its blocks from the copy.

**Cost.** Two more syncs of the cold disk and one of the fast disk for each new file. A true move that has lost a file needs that declaration, and room for a second copy.
