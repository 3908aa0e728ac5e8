# A lapse of an earlier run made an answer count, and a validator signed twice

- **Bug:** 451
- **State:** fixed
- **Found by:** a tester who attacked the fixes of bugs 6, 272 and 415
- **Tests:** `TestALossNoticeOfAnEarlierRunDoesNotMakeAnAnswerCount`, `TestAValidatorLossNoticesAnewBeforeItShowsAThirdWithItsOldLossNotice`, `TestAnOldThirdOfTheHeightBelowDoesNotCoverAStart`, `TestAnOldLossNoticeIsSentOnceItsSignerLossNoticesAtThatHeight`

**How it showed.** On real processes, 30 s after a skip, A got an empty disk and V a snapshot. They reached each other, the clocks were right and nobody lied.
V prevoted for nil in the round after that skip, where it had prevoted for its block before.

**Cause.** A lapse does not say which run signed it. While A was catching up, a peer showed it the third of the old skip, with A's own narrow lapse, and A sent that on.
V took it to mean that A had come to its height, and counted A's empty answer. A had signed no wide lapse there, so there was no new skip.
The tester suspected two more of the kind, and tests of the voter confirmed both. A validator showed such a third just before its new lapse, and the link could stall between the two.
And an old third of the height below counted as cover, so V did not lapse at the height where A had.

**Fix.** A validator remembers at which heights it has lapsed since its start. It sends a lapse of its own only for those, and lapses before it shows a third.
A third of the height below is cover only if it is as wide as the validator's own lapse of this run there.

**Cost.** After a start of a third, one more height can begin with a skip, if the block below it is from before the start and the lapses there differ. No format changes.
