# A restore by the runbook signed twice

- **Bug:** 6
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestValidatorsThatAreRestoredByTheRunbookSignNothingTwice`, `TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainInALaterRound`, `TestValidatorsThatLoseTheirDisksTogetherSignNothingAgainAtTheNextHeight`, `TestRecoveriesBesideASurvivorThatSawNothingSignNothingAgain`, `TestALiarThatDeniesARoundHasNobodyThatRecoversTogetherSignAgain`, `TestALiarThatCallsItselfForgetfulDelaysNoRecovery`, `TestValidatorsThatAreRestoredTogetherUnnoticedSignNothingAgain`, `TestValidatorsThatLoseTheirDisksTogetherTwiceInOneHeightSignNothingAgain`, `TestValidatorsThatLoseTheirDisksTwiceAndTheTimeBetweenSignNothingAgain`, `TestValidatorsThatAreEmptiedTogetherBeforeTheFirstBlockSignNothingAgain`, `TestWhoeverAnswersAfterAStartHasSignedItsLossNotice`, `TestAValidatorThatCatchesUpAfterAStartSignsALossNoticeWhereItBeginsToVote`, `TestAValidatorThatIsRestoredBesideTwoThatAreCatchingUpSignsNothingAgain`, `TestAValidatorShowsItsLossNoticeUntilItVotes`, `TestAnAnswerCountsOnceItsSenderHasCaughtUp`, `TestAnAnswerCountsOnceItsSenderVotesAtTheHeight`, `TestAValidatorThatBeginsToVoteBelowAnotherThatWasRestoredSignsNothingAgain`, `TestAnAnswerDoesNotCountOnceItsSenderHasCaughtUpBeyondTheHeight`, `TestAStartIsFollowedByFewLossNotices`, `TestAValidatorWhoseClockIsPutBackWithItsDiskSignsNothingAgainAtALaterHeight`, `TestValidatorsThatAreRestoredJustAfterASkipSignNothingAgain`, `TestValidatorsThatAreRestoredAfterALiarHasUsedUpTheSpansSignNothingAgain`, `TestValidatorsThatLoseOnlyTheirDataWaitForTheBlocksAndNeedNoOperator`

**How it showed.** Three validators of four were restored and recovered as the runbook says. In 12 runs of 12 one of them signed a second time at the height that had been open.

**Cause.** A recovery began that height again at round 0, and nobody remembered what had been signed there.

**Fix.** Every validator that starts, recovered or not, passes in the first round of the open height, and in each later one that any quorum of answers cannot rule out. See [the old disk](an-old-disk-made-two-proposals.md).

That left the later rounds, if those who could have named them had lost their disks too. An answer now says whether its sender has. Unless a third of the power has kept its records and rules a round out, a recovered validator
passes in all the [usual rounds](../../docs/signing.md#what-a-validator-may-sign-after-a-start) of its two heights. A round in which a third has passed ends at once.
A liar could still deny a round, and so complete the third that ruled it out. Now those who have lost their records sign that, and once a third has, [everybody skips](recovering-validators-disagreed-on-passing.md) the usual rounds, whatever anybody denies.
They skip them once more for each 10 s since the last block, so a second loss in that height lands beyond the rounds that followed the first.
Validators that are put back together may notice nothing, and nor do those that are emptied before the first block. So every start but the launch now counts as such a loss, and a blackout is followed by a skip.
Waits and turns count from the skip round, so that it costs what round 0 did.
One that was still catching up signed its lapse for a height that was over, so it made no third, and its answer counted all the same. Now it counts only once that validator has lapsed or voted at the asker's height.
Those that began to vote at different heights still made no third, in two ways. The answer of one that caught up beyond the asker's height counted again, and now does not.
And one that began lower came to the other's height with no lapse. Now it lapses at each height that no third covers, until it has a block that was made after its start.
[The journal](../recovery.md#a-third-of-the-power-at-once) has the designs that failed, and why this one has a remainder.

**Cost.** One round more after a restore. After a third of the power has started at one height, the second block too waits for a pass of a quorum and for reports, which is 0.3 s and two messages' delays. Both blocks have high round numbers, and add a second at most to the uptime. Liars can bring that about whenever an honest validator starts.
A tester measured more. On slow links the second block after a blackout comes 1.1 s later at 400 ms one way, and 6.6 s later at 1 s. Validators that restart every 1.8 s made 11 blocks, where they had made 21.
After one honest start a liar's lapse can end an honest round that is already sealed, and the order of proposers then begins anew, so that the liar has its turn again. That is [an exception](../limits.md#promises-that-now-say-less-than-the-list) to the two honest rounds that a height may lose.
Rounds that failed before a skip are not counted in `barge_failed_rounds_total`, nor in the bench's `lost_rounds`, since a block's round does not show how many there were.
A validator that starts passes for as long as its quorum of answers needs one that is catching up.
A validator whose clock is ahead lapses at one more height after a start. If it is also too far away to prevote, it goes on for as long as that clock's lead, and liars can make a third with each.
`Recollection` has one more field, and `Lapses` is a new message. The order of proposers after a skip has changed, in protocol `/barge/4`.

**What was left, and its fix.** A third that lost its disks could sign twice just after a skip, or with wrong clocks. With [the second copy of the record](../signing-copies.md) a lost `data/` forgets nothing, so no clock has a part in it. Whole machines [wait for those who can say how far the rounds have come](../proved-starts.md). A home that is put back on a running machine passes through the last position in its mark. If the machines are rebooted too, and every trace of the first signature is lost, only the skip is left, and that case is in the [fault model](../../docs/promises.md#the-fault-model).

**An attempt to break the fix,** by a model that did not write it, found nothing in [1,800 random storms of restores](../unlanded/runs.md). They restore three or four validators of four again and again, from snapshots of different ages, and recover whoever asks. Without passes and loss notices, one of 72 signs twice.
