# Honest restarts used up the spans

- **Bug:** 271
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 227
- **Tests:** `TestRestartsOfAThirdLeaveRoundsToSkipForARestore`, `TestALiarThatOpensNewSessionsStillRunsOutOfSteps`

**How it showed.** Two validators of four restarted five times within one height, 10 s apart. The rounds went 68, 136, 204, 272 and 35,651,584. Three were then put back to snapshots, had nothing left to skip, and voted both for nil and for a block in one round. Nobody lied.

**Cause.** [The fix of bug 227](a-liar-stalled-a-height-by-timing-its-lapses.md) takes each third of lapses that ends a round for a liar's step, and answers the fourth with all the spans that there are. Since every start counts as a lapse, every start of a third makes such a step.

**Fix.** At first the count began anew once a third of the power had opened new sessions. That [missed some starts](restarts-beside-another-fault-used-up-the-spans.md) and [gave liars new steps](a-flapping-link-gave-a-liar-new-steps.md). Now only thirds that are beyond the clock count.
We did not double the spans in place of naming all. That would leave honest restarts ahead of the clocks, and a restore unprotected until those had caught up.

**Cost.** See bugs 360 and 361.
