# The simulator walked millions of rounds

- **Bug:** 1061
- **State:** fixed
- **Found by:** the time of `TestSeeds`, which rose from 172 to 605 s
- **Tests:** `TestTheWitnessLooksAtNoRoundThatWasSkipped`

**How it showed.** One run, the longer storm of seed 317, kept a core busy for minutes after all others had ended.

**Cause.** Validators that had lost their records together skipped to round 36,700,160, as they may. To see whether a block had had a polka, the simulator's witness then looked at every round from 0, ten times in each simulated second. The nodes were not slow.

**Fix.** It looks only at rounds that have prevotes. That run takes 1.4 s, and each test of seeds names its slowest run.
