# Nothing checked the files of headers or the label

- **Bug:** 123
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestDamageToTheLabelAndToAFileOfHeadersIsFoundAndMended`, `TestAShorterWindowIsRefusedWhileTheBlobsAreNotMounted`, `TestTwoRebuildsGiveEachOtherTheHeadersThatTheyLack`
- **Known issue:** If every node loses its index while each has a damaged copy of some expired header that its scrub has not yet met, all wait for good and serve no blob, even if each header is intact on another node.

**How it showed.** `barge verify` passed an empty file of headers and a damaged label, and nothing ever mended that file. With such damage on every node and every index lost, all waited for good.

**Cause.** Those files were known by their names alone. The label's check of the window was also skipped if `blobs/` was empty, as when its disk is not mounted.

**Fix.** Verify and the scrub follow the hashes through each file, and the scrub writes a damaged one again from the index. Verify reports a bad label, which a start writes again. The window is checked unless the index shows that the store is empty. A node that rebuilds still serves no headers, so damage that the scrub has not yet met on every node, together with the loss of every index, still stops them. It could serve those that it has already linked, which has not been tried.

**Cost.** The scrub takes up to another hundredth of a core, and Verify reads these files too. Not measured.
