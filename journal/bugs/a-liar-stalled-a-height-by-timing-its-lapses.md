# A liar stalled a height by timing its lapses

- **Bug:** 227
- **State:** fixed
- **Found by:** a tester who attacked the skipping of rounds
- **Tests:** `TestALiarThatTimesItsLossNoticesStallsNoHeight`, `TestALiarBesideALossNoticeThatIsFarTooWideStallsNoHeight`, `TestALiarThatEndsEveryRoundWithASkipRunsOutOfSteps`, `TestALiarThatTimesItsLossNoticesLeavesASlowHeightItsTime`, `TestALiarThatOutrunsTheClocksLeavesASlowHeightItsTime`

**How it showed.** One liar of four showed a new third just before a multiple of 10 s. One honest validator heard of it a moment later, and added a wider lapse than the others. With the liar's that was the next third.
Each skip landed on the liar's turn, and there was no block for the 30 minutes that the test ran.

**Cause.** Everybody signed a lapse by its clock for every new third, so each step gave the liar its next.

**Fix.** We first let a validator add only four lapses to a height. That left liars a step for each 10 s by which one honest lapse was wider than the others': after a clock that was an hour ahead, or a start long after the four were spent, they ended about 400 rounds.
Now a validator counts the thirds that are beyond its clock. From the fourth on it names all the spans that there are. Once a third has, there is no wider one to show. Steps within the clocks [run out](a-flapping-link-gave-a-liar-new-steps.md), with [one exception](a-liar-climbs-a-wide-lapse-with-the-clocks.md).
The first 16 rounds after a skip cost nothing more, since their waits count from it. That alone passes the first two tests, so the last two make the height slow. Honest starts [were counted too](honest-restarts-used-up-the-spans.md) at first.

**Cost.** Liars that go so far, which takes a wrong clock, leave that height and the next nothing to skip, should a third of the power then lose its disks. That is a remainder of [bug 6](a-restore-by-the-runbook-signed-twice.md), as a lapse that was far too wide already was.
Later rounds have the waits of their own number. After a long crash loop a tester measured 4.4 to 5.1 s for the first block, where it had mostly been 2.4 to 3.2 s. That was before the fix of bug 271. Since then it has taken 1.8 to 2.2 s, with two of four in such a loop and 50 ms one way.
