# An archive without its index and last catalog file deleted sound blobs

- **Bug:** 3205
- **State:** partly fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestAnArchiveKeepsTheBlobsThatNoCatalogDescribes`, `TestAnArchiveServesTheBlobsThatNoCatalogDescribed`, `TestAnArchiveWithoutIndexAndCatalogServesEveryBlobAgain`, `TestDamageToWhatWasSetAsideCostsNoLaterBlock`, `TestAnArchiveServesTheUndescribedBlobsThatItGotWithoutTables`, `TestAnArchiveWithoutTablesLacksNoBlockAfterAnAdoption`, `TestAnAdoptionNamesTheBlocksThatItCannotPlace`, `TestABlockWhoseBlobsAreSetAsideIsNotCalledGone`, `TestAnArchiveServesAnUndescribedBlobWhoseNamespaceIsForgotten`, `TestAnAdoptionDamagesNoEmptyBlockThatWasNeverHeld`, `TestAnArchiveGivesAReceiptForAnUndescribedBlobWhoseNamespaceIsForgotten`, `TestAKeeperServesABlobThatIsSetAsideThoughItCannotPlaceItsBlock`

**How it showed.** An archive lost both, after its peers had pruned. It started at an earlier block, jumped, and ten of ten blobs were on no disk.

**Cause.** Blobs after the catalog's last entry pass for staged ones, and the next commit frees them. Without the index nothing tells the two kinds apart.

**Fix.** Before it rebuilds, a node with `storage.archive` or `storage.keep` saves them all in `unclaimed/`, in a tar file that only the operator removes.
Moving the segments aside would have taken the blobs of a locked block from a validator, and the first segment usually has described blobs too.

The file also has [the rows' tables](a-keeper-that-loses-its-index-and-a-catalog-entry-loses-that-block.md). After its jump the node has the brief headers, which show which of those blobs were committed. It copies them to their shelves in the background and serves them. It also takes back the blocks that were on shelves already. Until then it answers 503.

**Cost.** Such a rebuild needs room for the copy, and for a second one on the shelves. The certificates stay lost unless a peer has them, so those blocks count as damaged. While older blocks are missing, every start reads the folder again.

**Without tables.** A follower of 1.0.0 wrote none. All 58 blobs of such an archive stayed in `unclaimed/`, and got 410. The node now makes the references again from the block's traces and the blobs, and checks them against the brief.
A trace has only a hash of its namespace, so the name comes from the registry or from any block that is held. Gaps of empty blocks beside those are taken too, so the status loses its line `older`.
Taking every such gap, as a first version did, brought [bug 1009](empty-blocks-were-shelved-without-certificates.md) back.

**What is left.** Without a table, that fails if no name fits, if a blob of the block is damaged, or if the block skips a blob, which leaves no trace. The references are then behind a hash, and no receipt or proof can be made.
No fix can find them, short of guessing what was hashed. The node serves the bare bytes by commitment, from the file where the adoption has found them, since the traces show that they were committed. All else of such a block gets 503 and not 410, and the status says to keep the folder. So it does if a file there cannot be read. The other skipped blocks get 503 as well, also at its twins, until the folder is removed. [Bug 7720](a-repeat-kept-every-keepers-search-open.md) narrowed which blocks count.
A post to the forgotten namespace and a restart bring its blocks back.
