# A segment whose copy of sections had failed never got one

- **Bug:** 12720
- **State:** fixed
- **Found by:** a model that tried to break the fix of 10402
- **Tests:** `TestACopyOfSectionsThatFailedIsPutAgain`

**How it showed.** Only the put of a segment's second copy of sections failed. The proxy reported no gap, and when that segment's headers were later lost, so were its records. No release had the bug.

**Cause.** The part was put at the same time. The next try found it in the store and wrote nothing, and the check held its heights.

**Fix.** Both now put the copy before they close a gap.

**Cost.** A proxy that has lost `progress.json` makes one put for each segment with blobs while it rebuilds that.
