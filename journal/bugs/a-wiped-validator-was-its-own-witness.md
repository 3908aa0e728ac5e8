# A wiped validator was its own witness, and the chain forked

- **Bug:** 1
- **State:** partly fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestAWipedValidatorCatchesUpBeforeItVotesDespiteOneLiar`, `TestAKnownLossEndsOnlyWithAQuorumOfOthersWhoAreSure`, `TestAnAnswerIsUnsureForAsLongAsALostDiskMayHaveHadLaterCommits`, `TestAWipedValidatorRejoinsBesideALiarThatIsUnsure`
- **Known issue:** The fork is fixed, at a price. A validator that lost its disk does not vote until a quorum of the others has answered it directly. If none can be spared, one cut link or one liar that votes but does not answer keeps it out, and the next failure halts the chain until the link is back or the operator runs `barge recover`.

**How it showed.** Of four validators one lied and one got an empty disk. That one noticed its loss, set its floor at height 5 although it had signed up to 20, voted again, and a second block 6 was committed.

**Cause.** It counted itself in the quorum of answers. Two quorums then have only the liars and the wiped validator in common, so nobody honest had to show how far the chain had come.

**Fix.** A validator that knows of its loss notes that in its log, and signs nothing until a quorum of the others has answered. An answer says if its sender may itself have lost later commits, and then does not count. Such a sender is asked again at each height.

**Cost.** The chain passes a floor only while a quorum of the others runs, but they must also answer: see the known issue, which an independent attack on this fix showed. We keep the fix, since a fork is worse. What is left to try is to bound the loss by a block that carries the validator's fresh nonce. `Recollection` has one more field and the signing log one more kind of entry, which an older release refuses.
