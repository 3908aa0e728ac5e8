# A new index destroyed the blobs of a volume that came back

- **Bug:** 7065
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnIndexOfOtherSegmentsDestroysNoBlob`

**How it showed.** An archive had `blobs/` on a volume of its own. Its other disk was replaced, and it ran once before that volume was mounted. The next start destroyed 30 of 30 blobs.

**Cause.** Nothing bound an index to its segments. A start noticed only an index that was behind the catalog. By the new one, the old segments held staged blobs, which a commit frees, or damaged ones, which a repair overwrites.

**Fix.** A start compares the catalog's last entry with what the index says of that block. If they differ, the index is set aside and rebuilt.
A random name for each store was not built. It would miss an older backup of the same store, and the stores of earlier releases. The last entry alone was [not enough](an-empty-last-block-hid-another-volumes-index.md).

**Cost.** Such a node goes back to the volume's last block, and fetches the rest again. What it stored meanwhile stays under the mount point. A volume that has also lost its whole catalog is not noticed.
