# A backup passed off half a restore

- **Bug:** 4905
- **State:** fixed
- **Found by:** a model that tested the latest fixes
- **Tests:** `TestTheRunbookNeverCopiesAnUnfinishedStore`

**How it showed.** A restore ran out of room, and a scheduled backup ran before it was repeated. The repeat restored that half of a store, and exited with 0. The good copy stayed, as `store.~1~`.

**Cause.** Neither line looked for `blobs/restoring` in its source, and the restore left that mark out of its copy.

**Fix.** Backing up, restoring and seeding refuse a marked source.

**Cost.** A store is not backed up until its restore is finished.
