# A repeated blob kept every keeper's search open

- **Bug:** 7720
- **State:** fixed
- **Found by:** the black box, on seed 4035
- **Tests:** `TestARepeatPutsNoSkippedBlockInDoubt`, `TestOnlyABlockThatHadExpiredIsNotInDoubt`, `TestASearchEndsOnceALaterBlockAccountsForWhatIsSetAside`

**How it showed.** Two keepers lost their index and catalog. From then on all six answered 503 for good, and not 410, for the blocks that none had. It came with the fix of [bug 3205](an-archive-deleted-blobs-that-no-catalog-described.md).

**Cause.** A keeper's search stays open while it has set aside a blob of a block that it cannot place, and its twins wait for that search. Blobs are matched by their bytes, so blocks counted that had lost nothing.
A build that logged them found eleven heights, in the phases `failover`, `storm`, `mishaps`, `twice`, `pointers`, `expired`, `keepers`, `raise` and twice `recount`. There were two kinds:

- Ten had only one blob in the files. In the files it nearly always belonged to a later block, since clients post the same bytes again.
- One had expired before the node became a keeper, and its segment was still there. It skips blobs, and so cannot be placed without a table.

**Fix.** A block is in doubt only while one of its blobs is in the files and in no block that is held. The node looks again as it gets blocks, since the repeat may lie above its jump. A block that lacks only a namespace's name stays in doubt, since it may yet be served.
When a window is raised, the store notes in `blobs/expired` the last block that it had given up, and none up to that is in doubt. It notes nothing if blobs have been set aside, since those were lost and not given up.

**Weighed, and not built.** A table in the files could account for a blob without waiting for its block. But the tables of failed rounds and of skipped blobs list it too, so a block that was held could be called gone.
To answer 503 for the blocks in doubt alone, a reply would have to name them, and twins pass them on.

**Cost.** One small file. A block without a table that skips a blob or has a damaged one now gets 410 if every blob that is left of it is served in another block.
A store whose window an earlier release has raised has no such note.
