# A wiped validator was its own witness, and the chain forked

- **Bug:** 1
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAWipedValidatorCatchesUpBeforeItVotesDespiteOneLiar`, `TestAKnownLossEndsOnlyWithAQuorumOfOthersWhoAreSure`, `TestAnAnswerIsUnsureForAsLongAsALostDiskMayHaveHadLaterCommits`

**How it showed.** Of four validators one lied and one got an empty disk. That one noticed its loss, set its floor at height 5 although it had signed up to 20, voted again, and a second block 6 was committed.

**Cause.** It counted itself in the quorum of answers. Two quorums then have only the liars and the wiped validator in common, so nobody honest had to show how far the chain had come.

**Fix.** A validator that knows of its loss notes that in its log, and signs nothing until a quorum of the others has answered. An answer says if its sender may itself have lost later commits, and then does not count. Such a sender is asked again at each height.

**Cost.** The chain passes a floor only while a quorum of the others runs, but they must also answer: see [the bug that this made](a-wiped-validator-waits-for-answers.md). `Recollection` has one more field and the signing log one more kind of entry, which an older release refuses.
