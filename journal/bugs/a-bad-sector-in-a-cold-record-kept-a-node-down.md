# One bad sector in a cold folder's record kept a node down

- **Bug:** 10211
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAFolderWhoseRecordedPathIsDamagedIsFoundByItsID`

**How it showed.** Six starts in a row ended with "the disk is failing". If the file `path` read as zeros, the node ran and never found its folder. No release had the bug.

**Cause.** Any failed read of that file failed the start, and a path of zeros failed before the folder could count as absent.

**Fix.** A path that the device cannot read, or that is malformed, counts as missing. The folder is then found by its ID, as after any quick failure at its own path.
