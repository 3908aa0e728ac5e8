# A restore failed at a linked folder

- **Bug:** 4903
- **State:** fixed
- **Found by:** a model that tested the latest fixes
- **Tests:** `TestTheRunbookCopiesAStoreThroughLinks`

**How it showed.** With `data/store/blobs` a symbolic link to another disk, the runbook's restore failed with "Too many levels of symbolic links". Its mark stayed, so the node did not start.

**Cause.** [An earlier fix](a-restore-onto-a-volume-restored-nothing.md) relied on `rsync -K`. Version 3.5.0 does not follow an absolute link out of its destination.

**Fix.** Restoring and seeding copy `blobs` and `index` each as a destination of its own. The backup had the opposite mistake, and copied the link without the blobs. It now follows links to folders.

**Cost.** A longer line. The store's other folders get no such care. Where the last backup still holds the link, and lies on the disk that it points to, the next one shares its blobs with the live store as hard links. Moving the old backup aside first avoids that.
