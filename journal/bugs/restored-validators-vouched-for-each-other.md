# Restored validators vouched for each other, and signed twice

- **Bug:** 113
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARoundThatASurvivorSawBeginIsNotSignedAgain`, `TestRecoveriesOneAtATimeSignNothingAgain`, `TestARecoveredValidatorSignsNothingAgainInRoundZeroOfTheNextHeight`

**How it showed.** Three validators of four were wiped in round 2 and recovered. Each adopted its own open of that round from the survivor, and one then prevoted there a second time.

**Cause.** The three were themselves a quorum that named no round.

**Fix.** Every recovery passes as far as its adopted statements reach, and in round 0 of the next height. No liar can stretch that, since they are its own.
A first fix did so only where the sure answers were no quorum, and only until a restart. The same tester broke it by recovering one validator at a time, since the first then answers as sure. The condition is gone, and a start takes the rounds from the record.

**Cost.** A round or two more after every recovery, and after a restart within its two heights. Not measured. Four tests of the recovered lock expected a prevote in the round after the adopted precommit. They now expect none there, and the same prevote a round later.
