# New blobs were appended to a segment that had been unlinked

- **Bug:** 283
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestBlobsThatAreCommittedAfterTheActiveSegmentWasUnlinkedAreDurable`, `TestARepairInAnActiveSegmentThatWasUnlinkedBringsBackItsOtherBlobs`

**How it showed.** The active segment was deleted under running validators. They gave receipts for 20 new blobs, which were 503 at every node after a clean restart.

**Cause.** The store synced its descriptor, and never looked whether the file still had its name.

**Fix.** Each sync compares the length of the file under that name with what was appended, and durably copies what it lacks from the open one. That brings back the segment's earlier blobs too.
A repair does the same before it writes to that name. A tester who attacked the fix found that it had left a hole, which the length could not show.
A segment that has been closed, as it is after a repair in it, is not brought back.

**Cost.** A `stat` for each sync. After such a loss the rest of that segment is written twice.
