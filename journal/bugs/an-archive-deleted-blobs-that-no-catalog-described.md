# An archive without its index and last catalog file deleted sound blobs

- **Bug:** 3205
- **State:** partly fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestAnArchiveKeepsTheBlobsThatNoCatalogDescribes`, `TestAnArchiveServesTheBlobsThatNoCatalogDescribed`

**How it showed.** An archive lost both, after its peers had pruned. It started at an earlier block, jumped, and ten of ten blobs were on no disk.

**Cause.** Blobs after the catalog's last entry pass for staged ones, and the next commit frees them. Without the index nothing tells the two kinds apart.

**Fix.** Before it rebuilds, a node with `storage.archive` or `storage.keep` saves them all in `unclaimed/`, in a tar file that only the operator removes.
Moving the segments aside would have taken the blobs of a locked block from a validator, and the first segment usually has described blobs too.

**What is left.** The bytes survive, but the node does not serve them from that file. That needs each block's list of blobs, which the catalog had, and which peers keep only for the window.

**Cost.** Such a rebuild needs room for the copy: usually one block, and at most what the rebuild accepts as staged, which is 192 MiB with default blocks.
