# A statement of an earlier run made an answer count, and a validator signed twice

- **Bug:** 452
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 451, on a lead from its author
- **Tests:** `TestAStatementOfAnEarlierRunThatIsPassedOnDoesNotMakeAnAnswerCount`, `TestAStatementThatIsRepeatedFromAnOldRecordDoesNotMakeAnAnswerCount`

**How it showed.** On real processes A got an empty disk and V a snapshot. A caught up within its 1.2 s of listening, and was then paused. V sealed a second block in round 1, in four runs of four. There was no fork.

**Cause.** That of [bug 451](a-lapse-of-an-earlier-run-made-an-answer-count.md), by another way. A peer gave A its own old open, and A passed that on when V asked for help. V took it to mean that A had voted at its height, and counted A's empty answer.
A validator with an old log and no store did the same when it repeated its record.

**Fix.** A validator neither passes on nor repeats a statement of its own until it votes at that height, or has lapsed there since its start.

**Cost.** The others can get such a statement a little later, or from another peer. No format changes.
