# Two disks that are emptied at the launch sign twice

- **Bug:** 272
- **State:** open
- **Found by:** a tester who attacked the fix of bug 269
- **Tests:** `TestTwoDisksThatAreEmptiedAtTheLaunchSignNothingAgain`
- **Known issue:** If a third of the power is emptied before the first block, and starts again while its clocks show at most a second after the genesis time, it can sign twice in round 0 of height 1. That takes a quorum of answers in which nobody remembers the earlier run. Starting a new network later than that leaves only bug 6.

**How it showed.** Three validators of four ran ahead of the genesis time, without the first proposer, and voted for nil in round 0. Two got empty disks and the third was stopped. The two started with the proposer at the genesis time, and voted for its block in that round. Nobody lied.

**Cause.** At the launch nobody passes in round 0, unless [an answer shows an earlier run](a-disk-emptied-at-the-launch-signed-twice.md). Only a validator that remembers that run can show it, and here no such one answers.

**Fix.** None yet. The three see exactly what a new network sees, so they do whatever that does. We tried to have it pass too, by taking every start for a later one. They then signed twice in round 68 instead,
since their clocks showed no time since the genesis in either run. It also broke at least seven tests that are scripted for a chain's first rounds.
If their clocks are put back between the runs, [no fix is possible](../recovery.md#a-third-of-the-power-at-once). With right clocks there is one: sign nothing until the launch is over, so that whoever has signed starts after it, and skips.
We built that, with a launch of half a second, and it ended the double signature. It is not in, since it delays the first votes of every new chain, and the simulator's long run then failed twice, for causes that we had no time to settle.
No seed of `TestSeeds` reached a missing registry, and one of `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip`, whose interval is 100 ms, was five heights behind. A launch of a second, or of none, broke scripts of the short run too.

**Cost.** None yet.
