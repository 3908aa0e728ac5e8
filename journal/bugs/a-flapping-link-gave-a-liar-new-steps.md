# A flapping link gave a liar new steps

- **Bug:** 361
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 271
- **Tests:** `TestALiarBesideALinkThatFlapsStillRunsOutOfSteps`, `TestALiarThatTimesItsLossNoticesLeavesASlowHeightItsTime`, `TestALiarThatOutrunsTheClocksLeavesASlowHeightItsTime`

**How it showed.** One liar of four ended every round with a skip, while a link between two honest validators broke and came back. There was no block for over ten minutes.

**Cause.** The liar's new session and that link's were a third, so [the count of steps began anew](honest-restarts-used-up-the-spans.md) each time, and [bug 227](a-liar-stalled-a-height-by-timing-its-lapses.md) was back.

**Fix.** No count begins anew within a height. But steps within the clocks [must not use up the spans](restarts-beside-another-fault-used-up-the-spans.md) either. They go on only because the lapses that answer one step make room for the next, when one clock ticks before the others.
So after four thirds a validator adds a lapse only when they pass a multiple of the number of validators. All see that at the same moment. The liars then have one step for each such multiple, which leaves 10 s for each validator's turn.

| Other idea | Why not |
|---|---|
| Allow a step every 10 s | A height that needs longer, on a slow network or after many liars' turns, never ends |
| Add a lapse only once the third is well beyond one's own, or after ever more steps | Validators then add theirs at different times, and each that does so alone gives the liars a step for every 10 s gone by |
| Put off the skip for ever more rounds | Validators that put it off unequally jump past each other without end |

**Cost.** After four thirds, liars have up to as many steps as there are validators for each honest start, but no more than one for each 10 s since the last skip. Before they had four.
