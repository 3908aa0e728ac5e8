# A recovery ignored the polka that an honest peer showed

- **Bug:** 112
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARecoveryThatIsShownThePolkaHelpsNoLiarToFork`, `TestALiarCannotChooseARecoveredLock`, `TestARecoveryOrderedBeforeCatchingUpTakesThePolka`

**How it showed.** A validator's precommit had reached only a liar. It was wiped and recovered, and an honest peer showed it the polka and had the blobs. It took no lock, and a second block was committed.

**Cause.** A recovery took a lock only from the validator's own precommit, so that no liar could bind it to a block whose blobs nobody has. That rule was from before a lock could be released.

**Fix.** A recovery takes a bare lock on the latest polka in any answer, if that is later than the lock that it adopted. If a block was decided, every polka since is for that block. A lock whose blobs nobody supplies is released as before. The model checker then found a halt: such a lock can be of the current round, where it held back the nil prevote that would end that round. It no longer does. The simulator now lets a recovered validator hold a lock that it never precommitted, but only on that block, and once it has fetched the blobs.
The same tester then gave the order before the validator had caught up. It dropped the polka, whose height was not open yet, and the chain forked again. A recovery now keeps each answer's polka until it reaches that height.

**Cost.** A liar that shows a polka and keeps its blobs costs a recovery the wait of a release.
