# Commands that read wrote a lock file, and `last-block` needed the index

- **Bug:** 5078
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestReadingAStoreChangesNoByte`, `TestReadingAnOldStoreDoesNotMigrateIt`, `TestLastBlockReadsAStoreWithoutItsIndex`

**How it showed.** `barge verify`, `last-block` and `order` created or truncated `index/LOCK`. The last two also migrated a store of format 4, which its own release then refused. `last-block` failed while the index was moved away.

**Cause.** Pebble takes its lock even to read. `last-block` asked only the index.

**Fix.** A reader takes no lock in the index, since it holds that of the home. It reads format 4 in place. Without a usable index `last-block` prints the catalog's last block, at which a rebuild would end, and says so.

**Cost.** Only a start or `barge prune` finishes a migration that was interrupted after the indexes were swapped.
