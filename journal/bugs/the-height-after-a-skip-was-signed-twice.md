# The height after a skip was signed twice

- **Bug:** 226
- **State:** fixed
- **Found by:** a tester who attacked the skipping of rounds
- **Tests:** `TestDisksThatAreLostAtTheSecondHeightAfterASkipSignNothingAgain`

**How it showed.** After an outage of 32 s, two heights began in round 272. At the second, two validators of four lost their disks. They were recovered 32 s after the last block, skipped to round 272 again, and one sealed twice.

**Cause.** Lapses cover two heights, and counted at both from the block below the first. The second height's own lapses count from the block between, so they named less than had been skipped.

**Fix.** At the second height, lapses count only for the time since the block between, and for one span at least. A height whose parent was built after a skip round names one span more, to get beyond that one.
To count from the grandparent would only have moved the fault on by a height. A loss within 20 s of a skip is still a remainder of [bug 6](a-restore-by-the-runbook-signed-twice.md).

**Cost.** None. The second height usually has shorter waits than before.
