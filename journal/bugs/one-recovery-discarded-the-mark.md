# One `barge recover` discarded the mark, and the chain forked

- **Bug:** 4500
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestARecoveryGivesUpNoBlockThatAMarkShows`

**How it showed.** Four homes went back 40 blocks, and three machines were rebooted. The fourth kept its mark and had no signing record, so its status asked for `barge recover`. After that all four built a second chain.

**Cause.** A recovery refused if the record or the answers showed later heights, but did not look at the mark. It then excused everything that the mark showed.

**Fix.** A recovery is refused while the validator's own traces show a block or an order that nobody supplies, and the status does not ask for one. It still goes ahead if only the current block's commit is missing, and a polka is known with which that block is decided again.
The tester suggested excusing only the recovery's own two heights. That would leave the fork for homes that went back by one or two blocks, so the test has those too.

**Cost.** A validator may lose its record without a reboot, just after a precommit whose polka nobody else saw. It cannot tell that from a restore. If the quorum needs it, the operator must now run `barge resume` first, or give an order if nobody is missing.
