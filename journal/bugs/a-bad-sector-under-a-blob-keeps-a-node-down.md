# A bad sector under a blob keeps a node down

- **Bug:** 2902
- **State:** fixed
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestASmallBlobOnABadSectorIsRepaired`, `TestNoBadSectorKeepsAStoreDownOrEscapesVerify`, `TestAVolumeThatAnswersNoReadHasNoBadSector`, `TestALongRunThatCannotBeReadIsNeitherDamageNorOverwritten`

**How it shows.** One sector is unreadable, and its blob does not cover the whole page. A peer supplies the blob, and the node exits with "cannot write to the store". So does every start. On btrfs one flipped bit is enough.

**Cause.** The repair writes only the record's bytes. The kernel must first read the rest of the page, so the write fails without reaching the drive.

**Fix.** One layer under all of the store's files, package `sectors`, turns a bad sector into ordinary damage. The sector reads as zeros, which fail the checksum or hash that all data has. A write into it first replaces the whole page, which cures it, and the page's other blobs are then repaired in their turn.

A sector counts as bad only if it fails four times, lies in a run of at most 64 KiB, and the device answers other reads before and after the last failure. Those reads pass the page cache by, and must bring something other than zeros, since a cache or a hole would answer for a dead device too. Any other failure is reported as before.

Two other ways were weighed. A new place for the blob would have left the sector in the way of every scan, and done nothing for the other files. A probe that writes would not work in `barge verify`, or on a full disk.

**Cost.** The page is overwritten, so a rescue tool can no longer try it. A drive may take seconds for each of the four tries. Only Linux has the uncached reads, so on macOS a bad sector still counts as a failing disk. On a file system without direct reads, the cache is believed.
