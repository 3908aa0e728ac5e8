# Two disks that are emptied at the launch sign twice

- **Bug:** 272
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 269
- **Tests:** `TestTwoDisksThatAreEmptiedAtTheLaunchSignNothingAgain`, `TestValidatorsThatStartEarlyWaitForTheGenesisTimeAndSaySo`

**How it showed.** Three validators of four ran ahead of the genesis time, without the first proposer, and voted for nil in round 0. Two got empty disks and the third was stopped. The two started with the proposer at the genesis time, and voted for its block in that round. Nobody lied.

**Cause.** At the launch nobody passes in round 0, unless [an answer shows an earlier run](a-disk-emptied-at-the-launch-signed-twice.md). Only a validator that remembers that run can show it, and here no such one answers.

**Fix.** A validator with no block signs nothing until the launch is over, which is now half a second after the genesis time. So whoever has signed starts again after the launch, and skips.
We first tried to take every start for a later one. The three then signed twice in round 68, since their clocks showed no time since the genesis in either run.
If their clocks are put back between the runs, [no fix is possible](../recovery.md#a-third-of-the-power-at-once). That is a remainder of [bug 6](a-restore-by-the-runbook-signed-twice.md).

**Cost.** Nobody votes in a chain's first half second, which delays the first block only if it is due sooner. A network that starts in the next half second now begins with a skip, as any later one did, and so has bug 6 for up to 20 s.
A genesis that was made by a clock that is ahead holds the first block back until that time, and the status says so.
The later first votes moved the simulator's schedules, which showed [bug 425](a-seal-of-a-split-batch-was-not-postponed.md).
The scripts of packages `replica` and `validator` count from the genesis time. They keep their numbers: their rigs show the node the end of the launch, and put the clock back before the script begins.
