# A bad sector under a blob keeps a node down

- **Bug:** 2902
- **State:** open
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestASmallBlobOnABadSectorIsRepaired`

**How it shows.** One sector is unreadable, and its blob does not cover the whole page. A peer supplies the blob, and the node exits with "cannot write to the store". So does every start. On btrfs one flipped bit is enough.

**Cause.** The repair writes only the record's bytes. The kernel must first read the rest of the page, so the write fails without reaching the drive.

**Suggested fix, untried.** After a read error, give the blob a new place. Or write whole pages, and repair the neighbours too.
