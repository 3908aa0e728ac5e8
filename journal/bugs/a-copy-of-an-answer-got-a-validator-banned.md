# A copy of an answer got an honest validator banned

- **Bug:** 459
- **State:** fixed
- **Found by:** the simulator, in seed 8663
- **Tests:** `TestAValidatorTakesOnlyTheAnswersThatItHasAskedFor`, `TestAProxyHasTwoAnswersAndIsNotBannedForMore`, `TestAValidatorThatIsAskedForItsHeadMayGiveOnlyItsOwn`, `TestStormsWhileVotesAreCheckedInBatches`

**How it showed.** A validator got another's answer to one inquiry three times, and banned it for the third. It has not been seen on real processes.

**Cause.** Since the fix of [bug 373](a-validator-without-sessions-with-a-quorum-cannot-testify.md) a validator takes two answers with a quorum's heads from each that it has asked for them. It judged any further one as that validator's own head, and so as forged.
[Bug 458](two-inquiries-had-one-digest.md) ended in the same ban.

**Fix.** A quorum's heads that are not asked for are dropped unchecked, as any other answer too many is. The first test took the ban as its sign that they were not checked. It now demands that they are neither taken nor checked.

**Cost.** A liar that sends them unasked is no longer banned for it. They still count against its budget.
