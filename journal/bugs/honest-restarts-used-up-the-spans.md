# Honest restarts used up the spans

- **Bug:** 271
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 227
- **Tests:** `TestRestartsOfAThirdLeaveRoundsToSkipForARestore`, `TestALiarThatOpensNewSessionsStillRunsOutOfSteps`

**How it showed.** Two validators of four restarted five times within one height, 10 s apart. The rounds went 68, 136, 204, 272 and 35,651,584. Three were then put back to snapshots, had nothing left to skip, and voted both for nil and for a block in one round. Nobody lied.

**Cause.** [The fix of bug 227](a-liar-stalled-a-height-by-timing-its-lapses.md) takes each third of lapses that ends a round for a liar's step, and answers the fourth with all the spans that there are. Since every start counts as a lapse, every start of a third makes such a step.

**Fix.** The count begins anew once a third of the power has opened new sessions, as a third that starts must. Liars alone are too few for that.
We did not double the spans in place of naming all. That would leave honest restarts ahead of the clocks, and a restore unprotected until those had caught up.

**Cost.** Liars can have four more steps each time an honest validator starts, or its links break and come back. The network is not timely then, and the steps end when that does.
