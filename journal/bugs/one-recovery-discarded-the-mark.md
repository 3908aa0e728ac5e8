# One `barge recover` discarded the mark, and the chain forked

- **Bug:** 4500
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestARecoveryGivesUpNoBlockThatAMarkShowsCommitted`, `TestARecoveryGivesUpNoBlockThatAMarkShowsOnlyPrecommitted`, `TestASignersMarkShowsItsNodesLastCommit`, `TestSeedsThatRestoreAnyHomes`

**How it showed.** Four homes went back 40 blocks, and three machines were rebooted. The fourth kept its mark and had no signing record, so its status asked for `barge recover`. After that all four built a second chain.

**Cause.** A recovery refused if the record or the answers showed later heights, but did not look at the mark. It then excused everything that the mark showed.

**Fix.** A recovery is refused while the validator's own traces show a committed block or an order that nobody supplies, and the status does not ask for one. It still goes ahead if that block is the current one, and a polka is known with which it is decided again.
The tester suggested excusing the recovery's own two heights. That would leave the fork for homes that went back by two blocks.

That left homes that go back by exactly one block, where the mark showed only a precommit. To refuse then too failed: validators that lose their disks between a precommit and its commit see the same, and `TestRandomRestores` stalled for good.
So the mark now notes each commit, with its round. A validator that never had the commit has [no trace of it](../two-histories.md).

**Cost.** To give up a committed block takes an order. Each commit costs one write to memory, and with a signer one round trip without an fsync.
