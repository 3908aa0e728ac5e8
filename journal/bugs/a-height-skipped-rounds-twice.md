# A height skipped rounds twice

- **Bug:** 1164
- **State:** fixed
- **Found by:** the simulator, on seed 7000111 and in the longer storm of seed 7002557 at `eb700bd9`
- **Tests:** `TestTheBoundCountsSkipsWhoeverTheOrderNamesForThem`, `TestSeedsThatOnceFailed`

**How it showed.** The simulator said that a height had taken rounds 67, 68, 135 and 136 on a timely network, all of honest proposers.

**Cause.** The check was wrong. Rounds 67 and 135 are skip rounds, in which everybody passes and nobody may propose. It charged them to whomever the order of proposers has at those numbers.
The height lost one honest round, 68, after 0.4 ms, and was committed 0.29 s after its parent. In the other run it was 0.34 s.

Both skips are needed. The loss notices of the height below cause the first. A validator that has just started then gives notice for this height, and the rounds after the first skip are among those that it may have forgotten.
To skip only once, everybody would have to give notice at once for each height that begins with a skip. That would make the next height skip too, for ever.

**Fix.** The protocol is unchanged. A height's first skip now always counts as one of its three honest rounds, and a third skip always fails the run.
Before, any number of skips passed if the order named a faulty validator for them.
