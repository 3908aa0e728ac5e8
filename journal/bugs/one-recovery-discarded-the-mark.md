# One `barge recover` discarded the mark, and the chain forked

- **Bug:** 4500
- **State:** partly fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestARecoveryGivesUpNoBlockThatAMarkShowsCommitted`, `TestARecoveryGivesUpNoBlockThatAMarkShowsOnlyPrecommitted`

**How it showed.** Four homes went back 40 blocks, and three machines were rebooted. The fourth kept its mark and had no signing record, so its status asked for `barge recover`. After that all four built a second chain.

**Cause.** A recovery refused if the record or the answers showed later heights, but did not look at the mark. It then excused everything that the mark showed.

**Fix.** A recovery is refused while the validator's own traces show a committed block or an order that nobody supplies, and the status does not ask for one. It still goes ahead if that block is the current one, and a polka is known with which it is decided again.
The tester suggested excusing the recovery's own two heights. That would leave the fork for homes that went back by two blocks.

**What is left.** If the homes go back by exactly one block, and the validator had signed nothing above it, its mark shows only a precommit. One recovery still gives that block up.
The first attempt refused then too. But validators that lose their disks between a precommit and its commit see the same, and `TestRandomRestores` stalled for good. Noting each commit in the mark would narrow this case, and is untried.

**Cost.** To give up a committed block now takes an order, or `barge resume` if a validator is missing.
