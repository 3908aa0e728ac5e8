# A forgotten lock counted as explained in a later round

- **Bug:** 111
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestAForgottenLockIsNoticedInALaterRound`

**How it showed.** A validator on an old disk passed in round 0 and opened round 1. An honest peer then showed it its own precommit, which it ignored, and beside one liar the chain forked.

**Cause.** Any statement before the record's last position counted as explained, and a pass moves that position on at once.

**Fix.** A precommit for a block is explained only by a lock at its position or later. The record keeps the position of a released lock, so that no release is undone.

**Cost.** None.
