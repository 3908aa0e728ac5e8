# A restore onto a volume restored nothing

- **Bug:** 4700
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheRunbookRestoresAStoreInPlaceOrFails`, `TestTheRunbooksStepsLoseAndLeakNothing`

**How it showed.** With an empty volume at `data/store/blobs`, or after one start on an empty disk, the runbook's restore skipped the store and exited with 0. With a volume at `data/store` or its index, it failed after the whole copy. An archive started at height 0. Seeding had the same line.

**Cause.** [An earlier fix](the-runbooks-restore-deleted-only-copies.md) took a folder for a store, and renamed its copy into place.

**Fix.** The step copies in place, and only where there is no file. Otherwise it fails, as it does if the backup has no blocks. A mark lets it repeat an unfinished copy, and no node starts on a marked store. The mark lies with the blobs, so a surviving volume that is mounted late hides it.

**Cost.** The step does not judge which store has more, since a higher tip does not mean more blobs. The operator does. A repeat copies everything again.
