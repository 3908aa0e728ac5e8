# A vote in an earlier session made an answer count, and a validator signed twice

- **Bug:** 453
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 452
- **Tests:** `TestAVoteInAnEarlierSessionDoesNotMakeAnAnswerCount`

**How it showed.** A sent a restored V its lapse and a vote of V's height, and lost its disk before it had answered. Its next run answered from height 1, and stalled. In a scripted test V then sealed a second block.
On real processes it did so once in about 40 tries, most of which missed the schedule. In seven more it signed anew in the forgotten round, for the block on which it was locked. With the fix it passed there, in two runs of two.

**Cause.** That of [bug 451](a-lapse-of-an-earlier-run-made-an-answer-count.md), by a third way. V's note of how far A had come outlived the session, so it counted the empty answer of another run.

**Fix.** At a new session with a validator that has lapsed and has not yet answered, V forgets how far that one had come.

**Cost.** V may pass in a round more, until that validator has lapsed or voted at its height again. No format changes.
