# A Nitro poster without the scope has its saved batches skipped

- **Bug:** 1010
- **State:** open
- **Found by:** a reading of the tests that the fix of [1101](a-false-pointer-stalled-a-dispute.md) changed
- **Tests:** `TestAPosterWithoutTheScopeHasNoSavedBatchSkipped`

**How it shows.** A rollup has deployed `BargeNitroValidator`, and its batch poster's URL lacks `?scope=`. Each batch is saved and gets a pointer. From the scope's first batch on, every node with the scope answers `certificate validation failed`, and Nitro skips the batch. L5 allows that only for a false certificate of the attested kind.

**Cause.** The contract cannot tell a true pointer from a false one. So it calls all invalid, and nodes must agree with it.

**Why it stays.** Otherwise a false pointer stalls a dispute for good. It affects only rollups that have chosen the contract, and no batch before the one that they name.
