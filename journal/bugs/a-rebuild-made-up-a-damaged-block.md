# A keeper's rebuild made up a damaged block, which hid a blob that it held

- **Bug:** 217
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestARebuildTakesNoSkippedBlockForHeldAndHidesNoBlob`

**How it showed.** A node with `storage.keep` had skipped a block that repeated two blobs which it held. After a rebuild of its index that block got 503 instead of 410, and so did one of the blobs, by hash.
The status showed a repair that no peer could serve, and `barge verify` failed.

**Cause.** A skipped block and one whose entry is damaged look alike to a rebuild. It took a block for held if any of its blobs was in the segments beside the gap, also in a record of another block.
A read by hash then stopped at that block, as the newest that was held.

**Fix.** Only a record that no other block's layout has counts as a sign that an older block was held. That leaves doubt where the record's own block has lost its entry too, and both blocks then count as held.
So a read by hash also passes over an older block that awaits the repair of that blob, if an earlier block has it.

**Cost.** While a rebuild fills a gap among the older blocks, it looks up each record of the segments beside it. The notes that it keeps in the index meanwhile have a new key; those of an earlier version are ignored.
