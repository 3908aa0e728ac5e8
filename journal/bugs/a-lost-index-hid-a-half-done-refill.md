# A node that lost its index amid a refill was live

- **Bug:** 10213
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAHalfRepairedSegmentIsNotWholeAfterTheIndexIsLost`

**How it showed.** At the first 200 of `/readyz`, `barge verify` found 340 of 538 blocks damaged.

**Cause.** Only the index recorded the loss. A file that is partly repaired has its marker, and may have its full length. So has a hot segment that a reader's repair has made again before any survey.

**Fix.** `blobs/damaged` has a second copy of the record, and a rebuild takes it up. If that is damaged too, every block counts until it has been read or fetched. A repair first records the neighbours of a block whose file is missing or short.

**Cost.** One more small file is written with each new finding.

**Not taken.** Another kind of marker for a cold file that a repair has made, which would have left hot segments out.
