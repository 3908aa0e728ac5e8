# A restore by the runbook signed twice

- **Bug:** 6
- **State:** partly fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestValidatorsThatAreRestoredByTheRunbookSignNothingTwice`, `TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainInALaterRound`
- **Known issue:** If validators with a third of the power lose their disks at once, they can sign twice in a round after the first in which no surviving validator remembers a statement of theirs.

**How it showed.** Three validators of four were restored and recovered as the runbook says. In 12 runs of 12 one of them signed a second time at the height that had been open.

**Cause.** A recovery began that height again at round 0, and nobody remembered what had been signed there.

**Fix.** Every validator that starts, recovered or not, passes in the first round of the open height, and in each later one that any quorum of answers cannot rule out. See [the old disk](an-old-disk-made-two-proposals.md). We also worked through a jump to a round that a clock shows to be unused, and did not build it, since liars could halt a recovery with it: see [what remains](../recovery.md#what-remains).

**Cost.** One round more after a restore.
