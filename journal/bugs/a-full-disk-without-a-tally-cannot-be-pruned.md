# A full disk that copies on write cannot be pruned without a tally

- **Bug:** 7184
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnArchiveIsPrunedOnADiskThatAllowsOnlyDeletionsThoughItHasNoTally`

**How it shows.** `barge prune` frees nothing, and asks for a little room. That takes a disk that refuses every write even after the spare file has gone, as one with snapshots does.
Its tally must also be lost, or used up by three shorter windows with no start between.

**Cause.** What is left of [bug 158](a-full-disk-forgot-what-it-had-pruned.md): no blob goes before the shorter window is on record.

**No fix is possible that keeps that rule.** Such a disk can record only by deleting files that were made beforehand. Without those, a store that was pruned is the same as one that has lost its oldest segments.
The first must call those blocks expired, and the second must fetch them again. A larger tally would only move the limit.
