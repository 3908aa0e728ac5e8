# A rebuild still made damaged blocks of some that were skipped

- **Bug:** 400
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 355
- **Tests:** `TestLeftoverBytesMakeNoSkippedBlockDamagedInARebuild`

**How it showed.** A keeper lost its index, and no peer had its older blocks. Up to 53 that had got 410 then got 503 for as long as they were kept, and `barge verify` failed on a sound disk.

**Cause.** A rebuild took any bytes of an older block for a sign that it was held. The fix of [bug 355](pruned-blobs-made-skipped-blocks-damaged.md) excused only a block with a marked entry, and only for bytes in a segment.
But blobs that were staged before a jump have no entry, nor have pruned ones whose file of the catalog has gone. And a shelf outlives its first blocks.

**Fix.** The layout of the block after a jump, or of the first that is held when a window is raised, says from which height the blocks below it were skipped. Such a block is filled in only on a shelf, so no record in a segment shows that it was held.
A block with a marked entry whose blobs are still on their shelf comes back whole, since that entry has its certificate.

**Cost.** The catalog's slots grow by 11 bytes, in [store format 8](larger-slots-kept-the-formats-name.md). If the entry with that layout is lost together with the index, leftover bytes count as before: the block's blobs are served, and it awaits its certificate.
