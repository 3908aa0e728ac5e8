# A start without the charters deleted blobs inside their retention

- **Bug:** 2401
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestAStartWithoutTheTipsChartersLosesNothing`, `TestAnUnknownCharterShortensNoWindowUnasked`, `TestAStartWithoutTheChartersRefusesNoBlock`, `TestAStoreWithoutItsChartersWaitsForThem`

**How it showed.** A charter raised the retention. A node was restored with an older home and a newer store. Its first start deleted a blob that had an hour left, and it said 410 from then on.

**Cause.** Expiry took each block's retention from the newest charter that was known, and never compared that with what the headers name.

**Fix.** Expiry fails unless the tip names the known charters. A start, `barge prune` and a full disk then delete nothing, and the next commit makes up for it.
Merely expiring nothing would have been wrong: the guard against a shorter `storage.keep` would see no loss, and record the shorter window. It now refuses unless `barge prune` confirms.

**Elsewhere.** The noted ages could set the window's edge in the same way, and the API would have dated receipts by the wrong charter. The ages now wait too, and the node answers 503 until it has its charters.

**Cost.** A full disk cannot be pruned without the charters. Blobs that 1.0.0 has deleted in this way return only to a node with `storage.keep` or `storage.archive`.
