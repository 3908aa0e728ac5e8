# A witness that has missed the last blocks lets restored validators go on

- **Bug:** 12450
- **State:** fixed
- **Found by:** the fix of [bug 10904](restored-validators-went-on-with-no-witness.md), of which it is the rest
- **Tests:** `TestRestoredValidatorsDoNotGoOnBesideAWitnessThatHasMissedBlocks`, `TestValidatorsFromBackupsSignNothingAgainBesideAWitness`, `TestHomesThatAreRebuiltByHandDoNotGoOnBesideAWitnessThatHasMissedBlocks`

**How it showed.** One validator is down while the others commit blocks. Those are restored, and the follower that has the blocks is away, and is not remembered or is in a minority. Every validator answers, and one has no note. So `barge recover` let them replace those blocks.

**Cause.** A node without a note shows how far it had come, and not how far the chain had. It looks just like one that was there until the end, so no choice of witnesses is enough.

**Fix.** A validator that `barge restore` has put back [recovers only beside an intact third](../restore-notes.md#recovery-after-barge-restore). If a quorum was restored, the chain goes on only by an order.

**Cost.** If the validators that were not restored hold less than a third of the power, it takes an order, even beside a follower with every block. That order gives up no block that any node has committed, and [carries a locked one over](../carried-blocks.md).

**Second fix.** Homes that were rebuilt by hand, or put back from snapshots, still recovered beside such a witness. Now no status asks for `barge recover` where it could fork the chain, and the command [has no effect there without `--force`](../restore-notes.md#an-order-in-the-place-of-a-recovery).

**An attempt that failed.** We first demanded an order whenever the validators with any kind of note were a quorum, with no way round it. Thirteen tests then failed, which play promise F6: `barge recover` lets such a quorum sign again. The flag keeps that possible, and they now give it.
