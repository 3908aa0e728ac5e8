# A keeper with a new disk took the window of a contact that was behind, and stood still

- **Bug:** 121
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperIsNotStoppedByAContactThatIsMoreThanAWindowBehind`, `TestAKeeperIsNotStoppedByAStaleContactThatStillHasTheFirstBlock`, `TestAKeeperIsNotStoppedByAStaleContactThatItHeardFirst`, `TestANewArchiveIsNotStoppedByAStalePeerThatStillHasTheFirstBlock`, `TestNoContactMakesAnArchiveJumpWhileItsTwinMayHaveTheBlock`, `TestAnArchiveAsksEveryValidatorBeforeItJumps`, `TestAnArchiveWhoseNextBlockIsNowhereCatchesUp`, `TestAValidatorThatWaitsForAnExpiredBlockServesThoseThatItHas`, `TestATwinsWordThatItLacksABlockEndsWithItsSession`, `TestAnArchiveCatchesUpWhileItsTwinIsDown`, `TestAnArchiveThatJumpsWhileItsTwinIsDownDeniesAndLosesNoBlock`, `TestANewArchiveCatchesUpThoughNoContactIsAnArchive`, `TestATourOnWhichAnArchiveIsCutOffDoesNotMakeItJump`

**How it showed.** A keeper fed a plain follower, which stood still while the keeper's disk was replaced. The keeper jumped to that follower's old edge, and both stayed at its old tip.

**Cause.** The first fix of bug 63 took the oldest edge, and a keeper that held a block could not jump again. Passing over an edge that ended below another's was not enough: any stale peer that was heard first had the same effect, whether or not it still had block 1.

**Fix.** A keeper jumps again, and keeps what it has. An archive stood still in the same way, since it never jumped once it held a block. It now does as a last resort: its next block has expired,
every follower and twin among its contacts lacks it, and a whole tour of the validators has brought no progress. It gives up nothing, and fetches what it skipped from whoever has it.

At first a contact that should have kept the block also had to have gone on without it. A tester who attacked that found three archives that stood still for good: one of two that were away together, one beside a keeper, and the only one.
That condition now holds only for an empty archive. The last was a validator, and also refused its old blocks to followers for as long as it was far behind; it no longer does while it stands still.
And a twin's word that it lacks the block now ends 5 s after its session.

An archive still waited without end while a follower or twin was down, and an empty one if no contact was an archive. That lost blobs: those that it could still have had went on expiring, and its twin was not there to keep them.
Now either wait ends after four minutes, which is enough for a restart. It then catches up, votes and answers. It says 503 for the gap while that contact may have it, and fetches it when the contact returns.
Time in which it has no peer does not count, nor as a tour: a validator's word that it lacks the block used to let an archive that was then cut off decide to jump.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md). And promise 3 said that an archive that holds a block never jumps, which cannot be kept together with the promise that every node catches up: its range may have no hole, and the block may be nowhere.
So an archive's `earliest_height` can now move. A faulty contact can bring that about, but only while the archive is more than a window behind and no follower, twin or validator that answers has its next block. Mark a validator that is an archive with `twin = true`, and it is waited for.
An archive that was away for longer than the window now jumps while an unmarked validator that has its blocks is down. It fetches them later, but its `earliest_height` does not return.
Once its search has ended, its default list and its events begin after its newest gap, as a keeper's do, although it serves the blobs below that.

The limit of four minutes changes promise 3 again: it said that an archive jumps only if all followers and twins lack its next block. That cannot hold together with the promise that every node catches up, while one of them is down.
What is given up is only that `earliest_height` stays where it was. The same now happens to a new archive whose contacts name no archive by mistake, and that one says 410 for the older blobs until such a contact is added.

**The four minutes meet neither W12 nor the minute of S7.** W12 says that an archive never jumps, and after them it does. S7 gives a node a minute to catch up, and it stands still for four. That is [bug 449](an-archive-waits-four-minutes-for-its-twin.md).
No rule can meet both. If its next block has expired and no node in reach has it, an archive may not commit that block (B2). So it jumps, which breaks W12, or stays behind, which breaks S7, and it cannot know whether the contact that is down will return.
A wait of under a minute would meet S7 on a small network, but a twin's restart would then move `earliest_height` for good. With 120 validators the tour alone takes 85 s.
