# An archive without its index and last catalog file deleted sound blobs

- **Bug:** 3205
- **State:** partly fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestAnArchiveKeepsTheBlobsThatNoCatalogDescribes`, `TestAnArchiveServesTheBlobsThatNoCatalogDescribed`, `TestAnArchiveWithoutIndexAndCatalogServesEveryBlobAgain`, `TestDamageToWhatWasSetAsideCostsNoLaterBlock`, `TestAnArchiveServesTheUndescribedBlobsThatItGotWithoutTables`

**How it showed.** An archive lost both, after its peers had pruned. It started at an earlier block, jumped, and ten of ten blobs were on no disk.

**Cause.** Blobs after the catalog's last entry pass for staged ones, and the next commit frees them. Without the index nothing tells the two kinds apart.

**Fix.** Before it rebuilds, a node with `storage.archive` or `storage.keep` saves them all in `unclaimed/`, in a tar file that only the operator removes.
Moving the segments aside would have taken the blobs of a locked block from a validator, and the first segment usually has described blobs too.

The file also has [the rows' tables](a-keeper-that-loses-its-index-and-a-catalog-entry-loses-that-block.md). After its jump the node has the brief headers, which show which of those blobs were committed. It copies them to their shelves in the background and serves them. It also takes back the blocks that were on shelves already. Until then it answers 503.

**Cost.** Such a rebuild needs room for the copy, and for a second one on the shelves. The certificates stay lost unless a peer has them, so those blocks count as damaged. While older blocks are missing, every start reads the folder again.
A file that was saved before the tables were added serves only blocks whose references the node has.

**What is left.** A follower of 1.0.0 wrote no tables. All 58 blobs of such an archive stayed in `unclaimed/`, and got 410. The status also keeps its line `older` after every blob is served, apparently for the empty blocks, so the operator is never told that the folder may go. Neither has had a fix tried.
