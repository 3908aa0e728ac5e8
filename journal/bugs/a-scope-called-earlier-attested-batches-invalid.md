# A scope called earlier attested batches invalid

- **Bug:** 6100
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAScopeSparesTheBatchesBeforeItsFirst`

**How it showed.** A rollup with attested certificates deployed a verifier after a charter, and put its scope in the URLs. Batches below `FIRST_BATCH` then got "certificate validation failed", so a Nitro node that synced would skip them.

**Cause.** Only pointers were exempt below the first batch. An attested certificate was held to the contract's first height.

**Fix.** That height applies only from the first batch on.

**Cost.** A scope does not name an earlier one. A batch that an earlier scope skipped for lying below its own first height is served under the next. No node issues such a certificate under that scope.
