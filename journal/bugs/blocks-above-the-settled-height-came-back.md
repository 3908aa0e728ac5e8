# Given-up blocks above the settled height were served, and stopped the chain

- **Bug:** 220
- **State:** fixed
- **Found by:** a tester who attacked the eras
- **Tests:** `TestAnOldCommitAboveTheSettledHeightHaltsNothing`, `TestNoBlockThatWasGivenUpIsServedOrWaitedFor`, `TestAnOrderSettlesNoForkThatCameAfterIt`, `TestWhichCommitsShowAFork`, `TestAnOrderCannotBeRemoved`

**How it showed.** The operator gave blocks up by the runbook, with `fork.settled_through` at 22, the highest height that a running node named. A follower that had been off turned up with blocks through 66. It answered 200 for a given-up blob, and the chain halted. If it came later, every node stopped with `fork:`.

**Cause.** An era ended one above that height, and every commit above it counted as of the chosen branch. The operator cannot know how far a branch went that no running node holds. The end-to-end test hid that with a height of 100,000.

**Fix.** An [era](../../docs/forks.md#orders-and-eras) lasts until the next order, and the setting only numbers it. Whether a commit, a file of evidence or a store that is to be rewound is from before the order goes by its era alone.

**Cost.** Every validator needs the order for good, also one that is set up long afterwards; its status says so. Statements and certificates stay 8 bytes longer. A damaged file of evidence keeps a node down until it is moved away, even if its fork was settled.
