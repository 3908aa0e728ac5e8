# A repeated blob kept every keeper's search open

- **Bug:** 7720
- **State:** fixed
- **Found by:** the black box, on seed 4035
- **Tests:** `TestARepeatPutsNoSkippedBlockInDoubt`, `TestOnlyABlockThatHadExpiredIsNotInDoubt`, `TestAnAdoptionTakesNoBlockFromBeforeAnArchivesFirstForItsRepeat`, `TestAnAdoptionTakesNoBlockThatHadExpired`, `TestAnAdoptionTakesOldBlocksThatHaveComeIntoTheSegmentsSince`, `TestASearchEndsOnceALaterBlockAccountsForWhatIsSetAside`

**How it showed.** Two keepers lost their index and catalog. From then on all six answered 503 for good, and not 410, for the blocks that none had. It came with the fix of [bug 3205](an-archive-deleted-blobs-that-no-catalog-described.md).

**Cause.** A keeper's search stays open while it has set aside a blob of a block that it cannot place, and its twins wait for that search. Blobs are matched by their bytes, so blocks counted that had lost nothing.
A build that logged them found eleven heights, in the phases `failover`, `storm`, `mishaps`, `twice`, `pointers`, `expired`, `keepers`, `raise` and twice `recount`. There were two kinds:

- Ten had only one blob in the files. Nearly always a later block had it too, since clients post the same bytes again.
- One had expired before the node became a keeper, and its segment was still there. It skips blobs, and so cannot be placed without a table.

**Fix.** A block is in doubt only while one of its blobs is in the files and in no block that is held. The node looks again as it gets blocks, since the repeat may lie above its jump. A block that lacks only a namespace's name stays in doubt, since it may yet be served.

With that the searches ended, five within 50 s of the last loss and one after 90 s. But the box then showed the other half: where such a block could be placed, it was, without a certificate. All six then answered 503 for it, as damaged.
So a keeper notes in `blobs/expired` a block up to which its segments hold none: when its window is raised, and at its first jump. An adoption takes none of those from the files, and none is in doubt.
The store notes nothing if blobs have been set aside, since those were lost and not given up. It removes the note before such a block goes into its segments, as when it syncs from a twin after a loss.

**Weighed, and not built.** A table in the files could account for a blob without waiting for its block. But the tables of failed rounds and of skipped blobs list it too, so a block that was held could be called gone.
To answer 503 for the blocks in doubt alone, a reply would have to name them, and twins pass them on.

**Cost.** One small file. A block without a table that skips a blob or has a damaged one now gets 410 if every blob that is left of it is served in another block.
A keeper of an earlier release has no such note, and a later jump makes none. There an adoption can still take a block that was never held, if all its blobs are repeats, as in [bug 7185](a-skipped-repeat-counts-as-held-after-a-rebuild.md).
Whoever copies `unclaimed/` into another store that has jumped must remove that store's note.

With both parts, those phases of seed 4035 held every promise. The whole run has not been repeated.
