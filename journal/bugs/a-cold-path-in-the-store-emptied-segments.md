# A cold path inside the store emptied every segment

- **Bug:** 10204
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAColdPathInsideTheStoreIsRefusedByAnyName`

**How it showed.** `storage.cold` named `data/store/blobs/cold`. Every blob that only the archive had was then in no file. No release had the bug.

**Cause.** The copy and its marker had the same path. Marking replaced the checked copy with an empty file, and the source was removed.

**Fix.** A start refuses a path that by its name lies in the store. Each turn, and a restore, also follow links and compare inodes. Marking no longer empties a file.
