# One batch of the reserve replaced another

- **Bug:** 431
- **State:** fixed
- **Found by:** an independent review of the fix of bug 351
- **Tests:** `TestNoBatchOfTheReserveReplacesAnother`

**How it showed.** Only in a test of the store. Blocks 2 to 9 were reserved, and then 2, 3, 8 and 9 again. After the jump it lacked 4 to 7.
A node fetches reserved blocks again if their file could not be read at its start, or by [bug 430](an-order-made-an-archive-forget-its-reserve.md), and its peers may have lost some since.

**Cause.** A file was named for its first and last heights and its last block, but a batch may have holes.

**Fix.** The name has the hash of the file's bytes instead of its last block's.

**Cost.** Each batch is hashed once. Files with the old names are still read.
