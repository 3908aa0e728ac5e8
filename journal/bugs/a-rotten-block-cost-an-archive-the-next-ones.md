# An archive behind a block that nobody could mend lost the intact blocks after it

- **Bug:** 351
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 326
- **Tests:** `TestABlockThatNobodyCanMendCostsANodeThatKeepsMoreNoOther`, `TestOnlyABlockThatHasExpiredAndCannotBeReadIsCalledPruned`, `TestADamagedOlderBlockIsNotCalledPruned`, `TestABlockThatNobodyCanMendCostsNoOtherInAShortWindow`, `TestAnArchiveWaitsForItsTwinNoLongerThanItCanHoldWhatFollowsARottenBlock`, `TestSeveralRottenBlocksCostAnArchiveNoOther`, `TestAPeerThatRefusesAndThenSaysNothingKeepsNoBlockOutOfTheReserve`, `TestAnArchiveThatHoldsWhatFollowsARottenBlockStillTakesThatFromItsTwin`, `TestABlobThatIsDamagedEverywhereCostsThoseThatKeepMoreNoOther`, `TestARestartCostsAnArchiveNoBlockThatFollowsARottenOne`
- **Known issue:** If an archive stands before a block that is damaged at all its peers, has a contact that is down, and is restarted once that block is past its grace, it loses intact blocks after it for good: those that it held only in memory, and those that peers prune in the four minutes for which it then waits. The latter takes a retention of under about 40 minutes. A fix is untried.

**How it showed.** It stood still for a whole window, and then jumped too far. Ten of ten intact blobs were 410 at every node. A node with `storage.keep` did the same in the test.

**Cause.** A peer offered an edge only once it had pruned the rotten block, which is a grace after its window. The edge is then a grace further on, and the blocks in between were being pruned.

**Fix.** A peer calls a block pruned once it has expired and a blob of it is damaged. An archive that stands still begins its wait a tour before the block expires. So the node jumps at once, and fetches what it skipped while the grace holds it.

That was still a race with the pruner, which a short window lost: with a grace of 3 s seven of the ten blobs went, and a twin that was down delayed the jump by four minutes.
Such a node now fetches the blocks after the rotten one while it stands still, holds them in a *reserve*, and stores them when it has jumped. An archive stops waiting for its twins 10 s before the last block of its reserve expires.
The reserve's blocks are certified, and are compared with the store's headers before they go in. So a liar can put nothing into it. One that is an archive's only peer can make it jump sooner, which gives up no blob.

**What is left.** A tester who attacked this fix restarted such an archive for 0.2 s, with a retention of 25 s. It lost 87 and 66 of 102 intact blobs in two runs, and none without the restart.
The reserve can be the only copy for up to a window. And a node that starts when its next block is past the grace builds no reserve, so nothing ends its wait for the twin early.
There was no time to try a fix. One would be to stop waiting before the reserve's first block leaves the peers' grace, and to bound the patience by the grace while later blocks are being pruned.

**Cost.** It still stands still until the block expires, since no node commits a block without its blobs. The reserve takes up to 12 MiB of memory. An archive may jump although a twin that is down has the block: it fetches that later, but its `earliest_height` does not return.
The reserve is not on disk, and passes over at most 15 rotten blocks in a row. Beyond it the node depends on the grace, as does any that is stopped or cut off while blocks expire.
