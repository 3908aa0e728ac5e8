# No blob was served again once every node had lost its index

- **Bug:** 18
- **State:** fixed
- **Found by:** an independent review of the project's history
- **Tests:** `TestARebuildNeedsNoPeerForTheHeadersOfPrunedOrSkippedBlocks`, `TestALostIndexIsRebuiltWithoutWritingABlob`

**How it showed.** All nodes lost their index at once. Each held every block of the window, and all waited for ever for an expired header.

**Cause.** Expired headers were in the index alone, and a rebuild could get them only from a peer that was whole.

**Fix.** Every header has a second copy for good: in the catalog, and then in a file of `headers/`, which is written before that file of the catalog is unlinked. A rebuild follows the hash chain through its own copies, and asks a peer only for what is missing or damaged.

**Cost.** A second copy of every header, for good: by its encoding about 19 GB more a year of full blocks. One small file every 1,024 heights, written off the loop.
