# After a raised window and a lost index, pruned blocks counted as damaged for good

- **Bug:** 355
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 353
- **Tests:** `TestPrunedBlobsThatShareASegmentWithHeldOnesMakeNoSkippedBlockDamaged`

**How it showed.** A new archive lost its index, and no peer had the older blocks. Up to 20 of them then got 503 and not 410, and `barge verify` failed.

**Cause.** The oldest segment still had their blobs, so the rebuild took them for held blocks that had lost their certificates.

**Fix.** A record shows nothing for a block whose entry is marked as skipped.

**Cost.** A rebuild reads the catalog once more for each block of a gap.
