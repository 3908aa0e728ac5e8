# Below a settled height, a liar makes a sound validator believe that it has lost its disk

- **Bug:** 142
- **State:** open
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARecalledVoteOfTheAbandonedBranchHaltsNothing`
- **Known issue:** Until the chain has passed `fork.settled_through`, a lying validator can show one that restarts its own vote of the abandoned branch. That one then acts as if it had lost its disk. If the liar also stops voting and no other validator can be spared, the chain halts until the operator runs `barge recover`.

**How it showed.** Blocks through 40 were given up, and the new chain was at 10. A validator restarted on its own disk, and a liar answered with its old precommit of height 12. It signed nothing through 12, and the chain stood.

**Cause.** The fix of [bug 104](an-abandoned-certificate-halted-the-chosen-chain.md) counts a recalled statement near the chain's height, so that an old disk is noticed. A statement does not say of which branch it is.

**Fix.** None yet, and none was built. To count it only if over a third recall one would let an old disk forget a lock that a single honest validator has seen, which risks a fork to avoid a halt. So would undoing the fix of 104.
No rule can mend it from what is signed today. A sound validator to which a liar shows an abandoned precommit, and then falls silent, sees the same as one on a snapshot whose real precommit reached one honest peer, which then died. The first must vote, and the second must not.
The sound way is to make the settled height part of what is signed, which changes every certificate and how clients verify it.

**Cost.** None.
