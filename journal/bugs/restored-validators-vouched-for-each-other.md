# Restored validators vouched for each other, and signed twice

- **Bug:** 113
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARoundThatASurvivorSawBeginIsNotSignedAgain`

**How it showed.** Three validators of four were wiped in round 2 and recovered. Each adopted its own open of that round from the survivor, and one then prevoted there a second time.

**Cause.** The three were themselves a quorum that named no round.

**Fix.** Where the sure answers and the validator are no quorum, a recovery passes as far as its adopted statements reach, and in round 0 of the next height. No liar can stretch that, since they are its own.

**Cost.** A round or two more after many disks are lost.
