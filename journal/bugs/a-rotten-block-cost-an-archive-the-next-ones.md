# An archive behind a block that nobody could mend lost the intact blocks after it

- **Bug:** 351
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 326
- **Tests:** `TestABlockThatNobodyCanRepairCostsANodeThatKeepsMoreNoOther`, `TestOnlyABlockThatHasExpiredAndCannotBeReadIsCalledPruned`, `TestADamagedOlderBlockIsNotCalledPruned`, `TestABlockThatNobodyCanRepairCostsNoOtherInAShortWindow`, `TestAnArchiveWaitsForItsTwinNoLongerThanItCanHoldWhatFollowsARottenBlock`, `TestSeveralRottenBlocksCostAnArchiveNoOther`, `TestAPeerThatRefusesAndThenSaysNothingKeepsNoBlockOutOfTheReserve`, `TestAnArchiveThatHoldsWhatFollowsARottenBlockStillTakesThatFromItsTwin`, `TestABlobThatIsDamagedEverywhereCostsThoseThatKeepMoreNoOther`, `TestARestartCostsAnArchiveNoBlockThatFollowsARottenOne`, `TestAnArchiveBehindARottenBlockMayRestartAtAnyTime`, `TestAnArchiveThatIsKilledBehindARottenBlobKeepsThoseThatItsPeersHavePruned`, `TestTheReserveOutlastsAPowerCutAtEveryStep`, `TestTheReserveOutlastsTheIndex`, `TestNoBlockOfAnotherBranchIsFilledInFromTheReserve`, `TestNoDamageGetsFromTheReserveIntoTheStore`

**How it showed.** It stood still for a whole window, and then jumped too far. Ten of ten intact blobs were 410 at every node. A node with `storage.keep` did the same in the test.

**Cause.** A peer offered an edge only once it had pruned the rotten block, which is a grace after its window. The edge is then a grace further on, and the blocks in between were being pruned.

**Fix.** A peer calls a block pruned once it has expired and a blob of it is damaged. An archive that stands still begins its wait a tour before the block expires. So the node jumps at once, and fetches what it skipped while the grace holds it.

That was still a race with the pruner, which a short window lost: with a grace of 3 s seven of the ten blobs went, and a twin that was down delayed the jump by four minutes.
Such a node now fetches the blocks after the rotten one while it stands still, holds them in a *reserve*, and stores them when it has jumped. An archive stops waiting for its twins 10 s before the last block of its reserve expires.
The reserve's blocks are certified, and are compared with the store's headers before they go in. So a liar can put nothing into it. One that is an archive's only peer can make it jump sooner, which gives up no blob.

The reserve was at first in memory, and can be the only copy for up to a window. A tester who attacked that fix restarted such an archive for 0.2 s, with a retention of 25 s. It lost 87 and 66 of 102 intact blobs in two runs, and none without the restart.
A node that started when its next block was past the grace also built no new reserve, so it waited four minutes for its twin while the peers pruned.

The store now [holds the reserve](../../internal/storage/store/doc.go), and fills it in itself before it removes a file. The syncer keeps only the heights, dates and sizes. A start reads those back, so the reserve grows on and ends the wait as it would have.
To jump before the peers prune the reserve's first block would have needed no disk. But that is a race which any restart can lose, and it gives up on a twin that is only restarting.

**Cost.** It still stands still until the block expires, since no node commits a block without its blobs. The reserve takes up to 12 MiB of disk, and a synced file for each reply. That is a new folder in the store, and no change of its format. An archive may jump although a twin that is down has the block: it fetches that later, but its `earliest_height` does not return.
The reserve passes over at most 15 rotten blocks in a row. Beyond it the node depends on the grace, as does any that is stopped or cut off while blocks expire. An archive that was away until its next block had been pruned has no reserve, and waits for its twin [as before](../limits.md).
