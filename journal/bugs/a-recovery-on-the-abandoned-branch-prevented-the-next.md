# A validator that was recovered on the abandoned branch could never vote on the shorter one

- **Bug:** 141
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARecoveryOnAnAbandonedBranchDoesNotPreventOneOnTheChosen`

**How it showed.** Two validators had been recovered at heights 23 and 29 of a branch that was then abandoned for one that ended at 12. They signed nothing through those heights, `barge recover` failed each time, and the chain stood.

**Cause.** The record kept the floor and the heights of the old recovery. The new one took itself for a repeat of that, and left the floor.

**Fix.** A recovery whose tip is below the floor is a new one.

**Cost.** None known. Such a validator still needs `barge recover`.
