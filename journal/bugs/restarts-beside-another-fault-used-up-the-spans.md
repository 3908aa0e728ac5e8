# Restarts beside another fault used up the spans

- **Bug:** 360
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 271
- **Tests:** `TestRestartsBesideAnotherFaultLeaveRoundsToSkipForARestore`

**How it showed.** Validators restarted again and again within one height, while one link was down or one clock was 11 s ahead. The height went to round 35,651,584. Three were then put back to snapshots, and signed twice. Nobody lied.

**Cause.** [The fix of bug 271](honest-restarts-used-up-the-spans.md) told starts from liars' steps by new sessions with a third of the power. But lapses are relayed and sessions are not. And once one lapse is wider than the rest, the start of a single validator makes a new third.

**Fix.** Sessions no longer count, and nothing tries to tell a start from a step. Only thirds that are beyond a validator's clock can make it name all the spans, so with right clocks nobody does, whatever the liars do. The exception is one that has just rebased, and so lacks the date by which to judge the height below. [Steps within the clocks](a-flapping-link-gave-a-liar-new-steps.md) are ended another way.

**Cost.** [Bug 362](a-liar-climbs-a-wide-lapse-with-the-clocks.md), which is a delay where this was a second signature.
