# The runbook's restore deleted an archive's only copies

- **Bug:** 3101
- **State:** fixed
- **Found by:** a model that worked by the manual
- **Tests:** `TestTheRunbooksStepsLoseAndLeakNothing`

**How it showed.** An archive lost its system disk, and kept its data disk. The restore ran `rsync --delete` from an older backup over the surviving store.

**Cause.** Every step wrote over whatever was there. Seeding did too, the restore of a home could replace a rotated `node.key`, and the backup of an emptied disk replaced the last good one.

**Fix.** A restore and a seeding replace nothing, and give a copy its name only once it is whole. Each backup is a new folder, whose unchanged files are hard links to the one before.

**Cost.** The operator removes old backups, and moves a store aside to go back on purpose.
