# A keeper with a new disk took the window of a contact that was behind, and stood still

- **Bug:** 121
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperIsNotStoppedByAContactThatIsMoreThanAWindowBehind`, `TestAKeeperIsNotStoppedByAStaleContactThatStillHasTheFirstBlock`, `TestAKeeperIsNotStoppedByAStaleContactThatItHeardFirst`, `TestANewArchiveIsNotStoppedByAStalePeerThatStillHasTheFirstBlock`, `TestNoContactMakesAnArchiveJumpWhileItsTwinMayHaveTheBlock`, `TestAnArchiveAsksEveryValidatorBeforeItJumps`

**How it showed.** A keeper fed a plain follower, which stood still while the keeper's disk was replaced. The keeper jumped to that follower's old edge, and both stayed at its old tip.

**Cause.** The first fix of bug 63 took the oldest edge, and a keeper that held a block could not jump again. Passing over an edge that ended below another's was not enough: any stale peer that was heard first had the same effect, whether or not it still had block 1.

**Fix.** A keeper jumps again, and keeps what it has. An archive stood still in the same way, since it never jumped once it held a block. It now does as a last resort: a contact that should have kept its next block
has gone on without it, every follower and twin among its contacts lacks it too, and a whole tour of the validators has brought no progress. It gives up nothing, and fetches what it skipped from whoever has it.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md). And promise 3 said that an archive that holds a block never jumps, which cannot be kept together with the promise that every node catches up: its range may have no hole, and the block may be nowhere.
So an archive's `earliest_height` can now move. A faulty contact can bring that about, but only while the archive is more than a window behind and no follower, twin or validator that answers has its next block. Mark a validator that is an archive with `twin = true`, and it is waited for.
An archive still waits while a follower or twin is down, or if none of its contacts keeps more than the chain does.
