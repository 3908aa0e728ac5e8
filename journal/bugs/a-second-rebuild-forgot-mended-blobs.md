# A second rebuild deleted a blob that the first had mended, or refused to open

- **Bug:** 64
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestASecondRebuildKeepsWhatTheFirstHasRepaired`, `TestRepairedBlobsDoNotKeepASecondRebuildFromStarting`

**How it showed.** The index, some entries of the catalog and their segments were lost, and the node mended all that. When it lost its index again, a mended blob counted as staged and was removed, or the store refused to open.

**Cause.** A rebuild reserves segments past the end of the top entry for blobs that it cannot find. The next rebuild took that end for the end of all committed blobs.

**Fix.** The top entry's own reserved segments are passed over like any other's, and a rebuild ends by moving that entry's end past all that it has reserved.

**Cost.** None.
