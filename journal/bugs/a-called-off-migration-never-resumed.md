# A migration that was called off never resumed

- **Bug:** 4707
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnInterruptedMigrationResumesWithoutItsCopy`

**How it showed.** A migration from format 4 was killed. The operator went back to the old release, and deleted `index.copy`. The new release then refused the store's format at every start.

**Cause.** A missing copy was taken for a finished swap.

**Fix.** The index itself decides. For as long as it has format 4, it is [copied again](a-migration-went-on-with-a-stale-copy.md).

**Cost.** None.
