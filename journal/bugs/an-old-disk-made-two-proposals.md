# One old disk made two proposals for one round

- **Bug:** 5
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAnOldDiskMakesNoSecondProposal`, `TestAnOldDiskSignsNothingAgainInALaterRound`, `TestADiskThatIsEmptiedBeforeTheFirstBlockMakesNoSecondProposal`, `TestALiarCannotFenceOffRoundsThatNeverBegan`, `TestAnOldDiskThatNobodyCanNoticeHelpsNoLiarToFork`, `TestAPowerCutAtAnyWriteAndTheLossOfOneCopyLoseNoSignature`

**How it showed.** A proposer sealed and prevoted, which reached one validator. That one went down, the proposer was put back to a snapshot, and it sealed and prevoted another block in the same round. Nobody lied.

**Cause.** A validator trusted its record unless somebody showed it a statement beyond it. The documents excused the rest as undetectable.

**Fix.** It cannot be detected, so it is avoided. No round now begins before a quorum has finished the one before, and each answer says how far its sender's own signatures reach. After every start a validator signs a pass, which has no digest, in place of the rest of each round that may have begun. [The protocol](../../docs/signing.md#what-a-validator-may-sign-after-a-start) has the argument. The simulator no longer excuses a second signature while liars and lost disks hold under a third.

**Cost.** A restart loses a round or two, of about a second each, if the quorum needs that validator or it had not yet sealed in its own turn. A failed round ends at a quorum of precommits and no longer at a third. Neither was measured on real machines. Statements have a sixth step, and `Recollection` one more field.

**What was left, and its fix.** A validator whose loss nobody could show had forgotten its lock, and beside f liars helped a fork. [The second copy of its record](../signing-copies.md) now outlasts `data/`. A whole machine that is put back beside liars is in the [fault model](../../docs/promises.md#the-fault-model).

**An attempt to break the fix,** by a model that did not write it, found nothing in [1,800 random storms of restores](../unlanded/runs.md). They restore a validator just after a signature that only one other has seen, and take that one away. The defences overlap, so they fail only once two of those are removed.
