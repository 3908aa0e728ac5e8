# After a rollback, `barge last-block` deleted blobs inside their retention

- **Bug:** 2501
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestReadingAStoreChangesNoByte`, `TestAStartWithoutTheTipsChartersLosesNothing`

**How it showed.** An order undid a shorter retention. The operator later ran `barge last-block` on each stopped node. All then said 410 for a blob that had 17 of its 30 s left.

**Cause.** The command opened the store as a node does, which prunes, and went by the void charter.

**Fix.** `last-block` and `order` open the store read-only. Besides, [nothing expires](a-start-without-charters-deleted-blobs.md) under a charter that the tip does not name.

**Cost.** They no longer begin to rebuild a lost index. They could not use such a store before either.
