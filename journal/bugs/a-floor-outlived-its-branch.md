# A floor of the abandoned branch kept validators out of the chosen one

- **Bug:** 154
- **State:** fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestAFloorOfTheAbandonedBranchKeepsNoValidatorOut`

**How it showed.** Blocks through 49 were given up, and validators were recovered until the chain moved. The others signed nothing through 49. With a backup of a day, the chain would have run for a day on a bare quorum.

**Cause.** The order to disown dropped the statements of the abandoned heights, but not the floor that they had set.

**Fix.** Such a floor is dropped too. The validator still knows of its loss, so it signs nothing until a quorum of the others has answered, and then sets a floor on the chosen branch.

**Cost.** A node whose store was moved away cannot tell of which branch its floor is. So a validator that had once lost a disk, long before the fork, also waits for those answers or for `barge recover`.
