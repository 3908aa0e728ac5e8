# A keeper with a new disk took the window of a contact that was behind, and stood still

- **Bug:** 121
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperIsNotStoppedByAContactThatIsMoreThanAWindowBehind`, `TestAKeeperIsNotStoppedByAStaleContactThatStillHasTheFirstBlock`, `TestAKeeperIsNotStoppedByAStaleContactThatItHeardFirst`, `TestANewArchiveIsNotStoppedByAStalePeerThatStillHasTheFirstBlock`
- **Known issue:** An archive on an empty disk stands still if a stale or faulty peer gives it its first blocks, and no archive among its contacts has those that follow. Its status points to the runbook, whose way out loses nothing.

**How it showed.** A keeper fed a plain follower, which stood still while the keeper's disk was replaced. The keeper jumped to that follower's old edge, and both stayed at its old tip.

**Cause.** The first fix of bug 63 took the oldest edge, and a keeper that held a block could not jump again. Passing over an edge that ended below another's was not enough: any stale peer that was heard first had the same effect, whether or not it still had block 1.

**Fix.** A keeper jumps again, and keeps what it has.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).

**What is left.** An archive that holds a block never jumps, which is part of promise 3. The store could now keep its blocks through a jump, but then any contact that calls itself an archive could move a whole archive's `earliest_height`.
