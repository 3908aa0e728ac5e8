# A rebuild deleted a segment that it could not read

- **Bug:** 6790
- **State:** fixed
- **Found by:** a model that tested the store's handling of damage
- **Tests:** `TestARebuildKeepsASegmentThatItCannotReadInFull`

**How it showed.** An archive lost its index and newest catalog file, and a segment's first sector was bad. After the start, 29 of 29 sound blobs were on no disk. A flipped bit in the first length did the same.

**Cause.** A scan takes a length that makes no sense for the end of the records, and a bad sector reads as zeros. The rebuild saved only the records that it found, and a start removes a staged segment in which it finds none.

**Fix.** Whenever a rebuild sets blobs aside, it compares the intact records with the size of each segment. One that has any other byte after the catalog's last entry gets a second name, `blobs/unclaimed/*.unread`, which only the operator removes. The old index is kept too. An adoption reads these files, so their blobs come back if the sector does.

**Cost.** A torn end or the void of a failed round also has its segment kept. A file system without hard links needs room for a copy, which lacks the bad sector. Blobs behind lasting damage are kept, but [not served](a-damaged-length-hides-later-blobs-from-a-rebuild.md).
