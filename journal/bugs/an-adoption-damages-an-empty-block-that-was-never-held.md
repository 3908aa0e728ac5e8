# An adoption damages an empty block that was never held

- **Bug:** 7740
- **State:** fixed
- **Found by:** the black box, on seed 7743
- **Tests:** `TestAnAdoptionDamagesNoEmptyBlockBelowAnArchivesFirst`, `TestAnAdoptionTakesNoEmptyBlockBelowTheFirstOnAShelf`, `TestAnAdoptionDamagesNoEmptyBlockOfALaterJump`, `TestAnAdoptionTakesTheEmptyBlocksOfALaterJumpThatWereFetched`

**How it shows.** Six keepers held every block but the first, which was empty and had expired. One lost its index and its catalog. Within five seconds its twins were repairing block 1 too, and at the end all six answered 503 for it, as damaged. No blob is lost.
The box called that not judged, since its cores were full. Seed 4035 may have shown the same.

**Cause.** The fix of [bug 3205](an-archive-deleted-blobs-that-no-catalog-described.md) takes a gap of empty blocks as held if a block beside it has lost its certificate. That also fits a gap which the node never had. Nobody has a certificate for it, and the twins take the header as it is, as in [bug 1009](empty-blocks-were-shelved-without-certificates.md).

**Fix.** A keeper now [notes where its own blocks begin](a-repeat-kept-every-keepers-search-open.md), beside the segments. It takes no empty block below the lowest that it has held.

**Cost.** That of the note. A first version also left out empty blocks that had been fetched, which was [bug 7822](an-archive-called-its-first-empty-blocks-expired.md).

**Later jumps.** The note also has the run of each later jump. A fetch ends its run just below the blocks that it brings, so a gap that is filled upwards costs one write. A jump notes nothing while blobs are set aside or a cold folder is unlisted, since it may then cross blocks that the node had. A run is forgotten once the blobs of any of its blocks turn up in such files. Without that, a first version gave 410 for empty blocks after a lost cold disk came back (`TestEmptyBlocksComeBackWithAColdDiskThatWasGivenUpBeforeAJump`).

**Limit.** The jumps of earlier releases left no note, and the empty blocks above a run's first fetched one count as fetched. An empty block leaves no trace in the segments or on a shelf, so nothing else can tell. To leave such gaps would have lists begin after them, and miss the blobs before.
