# Blobs on a cold disk that was mounted late got 410

- **Bug:** 10206
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAFastDiskFromAnEarlierDayGetsItsBlobsFromAColdDiskThatComesLate`, `TestAnAdoptionIsPartialUntilEveryColdFolderHasBeenListed`

**How it showed.** A keeper got `data/` back from a snapshot, and ran for a while without one cold disk. It then said 410 for 10 to 20 of 20 blobs that lay there. No release had the bug.

**Cause.** The store had used those files' numbers again, so they passed for leftovers of moves. An adoption began only at a start or a jump.

**Fix.** A file without a marker is compared with the one in use, and set aside if they differ. If the folder's [stamp](../cold-folders.md#stamps) is newer than the record, none is taken for the store's own by its number. An adoption begins whenever files turn up. Until every folder has been listed, no skipped block is called gone.

**Cost.** A keeper whose cold disk is away since its start answers 503 for skipped blocks that nobody has.
