# Below a settled height, a liar makes a sound validator believe that it has lost its disk

- **Bug:** 142
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARecalledVoteOfTheAbandonedBranchHaltsNothing`, `TestReplayedStatementsOfTheAbandonedBranchStallAndAccuseNobody`

**How it showed.** Blocks through 40 were given up, and the new chain was at 10. A validator restarted on its own disk, and a liar answered with its old precommit of height 12. It signed nothing through 12, and the chain stood.

**Cause.** The fix of [bug 104](an-abandoned-certificate-halted-the-chosen-chain.md) counts a recalled statement near the chain's height, so that an old disk is noticed. A statement does not say of which branch it is.

**Fix.** A statement now says in which [era](../../docs/forks.md#orders-and-eras) it was signed, and a validator drops those of other eras unread.
No rule could have mended it without that. A sound validator to which a liar showed an abandoned precommit saw the same as one on a snapshot whose real precommit had reached one honest peer. The first must vote, and the second must not.

**Cost.** That of [bug 182](a-second-restore-ignored-remembered-votes.md).
