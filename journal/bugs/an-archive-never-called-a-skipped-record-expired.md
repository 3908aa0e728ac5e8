# An archive never said that a record which it lacks has expired

- **Bug:** 10507
- **State:** fixed
- **Found by:** two models, which tested ordered streams and clients' records
- **Tests:** `TestAKeeperCallsARecordExpiredOnceNoContactHasItsBlock`, `TestOnlyAnExpiredHeightReadsAsPruned`

**How it showed.** An archive that was added late said 410 for a record's block and bytes, and 503 for good for its number, its stream and its repeat.

**Cause.** "Not fetched yet" was a kind of "pruned", so each caller had to subtract it by hand. This one then took every skipped block for one that may yet come.

**Fix.** The store's errors are disjoint, and `Bounds.Standing` alone says whether a height is held, owed, unlinked, skipped, lingering or expired. The search for a record names the last skipped block that may have it, which the API judges like any other height.

**Weighed.** A caller that only passes over a block, such as the scrub, would have to list three errors. It asks `IsAbsent`, which no answer to a client may rest on.
