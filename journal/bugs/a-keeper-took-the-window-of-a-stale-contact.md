# A keeper with a new disk took the window of a contact that was behind, and stood still

- **Bug:** 121
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperTakesNoEdgeOfAContactThatIsMoreThanAWindowBehind`, `TestAKeeperIsNotStoppedByAStaleContactThatStillHasTheFirstBlock`
- **Known issue:** A node with `storage.keep` and an empty disk stands still if it first fetches from a peer that still has block 1 and is more than the chain's window behind. Let that peer catch up, and empty the disk again.

**How it showed.** A keeper fed a plain follower, which stood still while the keeper's disk was replaced. The keeper jumped to that follower's old edge, and both stayed at its old tip.

**Cause.** The fix of bug 63 took the oldest edge, without asking whether its sender's blocks reach the others' windows.

**Fix.** An edge is passed over if its sender's blocks end below another edge. A contact that is marked as a twin is exempt, and so is an archive's choice. A peer that still has block 1 offers no edge, and its blocks are taken before any other peer need have answered: that is left.

**Cost.** A keeper does not fetch from an unmarked twin that is more than the chain's window behind.
