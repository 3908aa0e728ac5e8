# A restored node threw a sound index away, and never started

- **Bug:** 2506
- **State:** fixed
- **Found by:** a model that tested the operator's tools, and one that tested the store
- **Tests:** `TestAnUnknownCharterIsNoDamageAndHidesNone`, `TestAStoreRecallsTheChartersWhoseBlocksItHolds`, `TestAStoreWithoutItsChartersWaitsForThem`

**How it showed.** After any rotation, a node that was restored or seeded by the runbook set its index aside, and failed at every start. `barge verify` called the copy damaged.

**Cause.** The backup had no charters. Every certificate that failed to verify counted as a corrupt index, also for want of its charter. The rebuild then refused the catalog for the same reason.

**Fix.** An unknown charter is no damage. The scrub and `verify` check all else of such a block, and `verify` exits with 5. A rebuild goes by the catalog's checksums, so a home that is stuck in one starts again. A damaged file of the reserve stays while it has such a block.
The store also takes the links that the home lacks from the blocks that announced them, since all nodes may have been restored alike. The runbook now backs the charters up, for when those blocks have expired.

**Cost.** Such certificates are checked only by a later pass of the scrub.
