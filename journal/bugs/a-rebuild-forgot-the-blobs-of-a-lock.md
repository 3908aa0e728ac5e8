# A rebuild forgot the intact blobs of a lock, and the chain stalled

- **Bug:** 331
- **State:** fixed
- **Found by:** a tester of the store
- **Tests:** `TestARebuildThatCannotFindABlobForgetsNoStagedOne`, `TestARebuildReadsOnlyTheSegmentsOfAGapAndShelvesWhatItCannotFind`, `TestARebuildTakesNoReservedSegmentForStagedBlobs`

**How it showed.** Validators that were locked on a block each lost their index, and an older block's entry and one of its blobs. After the rebuild all said that the disk had lost the blobs of the lock, which lay intact in their segments.
The chain stalled for good. If one validator had committed that block and then lost its disk, a confirmed blob could not be read.

**Cause.** A rebuild gave a blob that it could not find a place in a new segment above all others, and moved the start of the staged blobs past that segment. So it passed over all that was staged.

**Fix.** Such a blob gets its place on a shelf, as that of an older block already did. A rebuild reserves no segment, and the staged blobs begin where the last entry says. Segments that an earlier version reserved are still respected.

**Cost.** No format changes. A repaired blob may stay on the disk for up to 256 heights longer. If more than 192 MiB of such blobs are given up by `barge rewind`, and the index is lost before the chain has passed them again, the node does not start. It names the first of those shelves, and asks for that and the later ones to be moved away.
