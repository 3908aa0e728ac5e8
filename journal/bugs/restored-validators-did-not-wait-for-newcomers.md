# Restored validators did not wait for members that had joined since

- **Bug:** 2001
- **State:** partly fixed
- **Found by:** a model that tested charters
- **Tests:** `TestRestoredValidatorsWaitForTheNewcomerOfAPendingCharter`, `TestANewcomerThatIsPutBackTooAnswersByItsMark`, `TestValidatorsWaitForTheBlockThatAnnouncesACharterWhichTheyKnow`, `TestABlackoutWhileACharterIsPendingNeedsNoOperator`, `TestARestoredFounderThatIsCutOffWaits`, `TestAQuorumOfOneWaitsForTheOperatorOnlyAfterAReboot`, `TestAfterARebootALoneValidatorNeedsResumeExceptInADevnet`, `TestValidatorsRestoredFromBeforeAnAnnouncementWaitForItsNewcomer`; for what is left, `TestValidatorsRestoredFromBeforeAnyOtherNodeJoinedWaitForANewcomer`

**How it showed.** Four validators were backed up while a charter that added a fifth was pending, and were later restored while the fifth was paused. They forked the chain. So did the only founder of a chain that had grown to four, when it was restored and cut off.

**Cause.** "Everybody has answered" counted only the charter of the restored tip.

**Fix.** A wait also dials and asks those whom a pending charter adds. They answer as followers, with their highest commit, and say if their record or mark is of that charter. The status and `barge resume` know their names. A charter whose announcement nobody shows holds a validator back too.
A validator that is a quorum by itself, and has run before, waits for `barge resume`. With an empty home it waits for its contacts.
For backups from before the announcement, the validators [wait for most of the followers that they remember](restoring-every-machine-leaves-no-trace.md). Those have the later charter, and a newcomer was one of them before it was proposed.

**What is left** is a limit of the fault model. `barge restore` now [leaves a note](../restore-notes.md). The chain still forks if every validator of the old charter returns from a disk snapshot from before the announcement and rebooted, the backups remember no follower or most of those were put back too, and no node with later blocks reaches them while they listen. For a lone founder that also takes an empty home without contacts. They see just what they would after a power cut, or at a launch. Only an operator after every power cut would close it. Renew all backups after each charter.

**Cost.** After a reboot of nearly all while a charter is pending, a missing newcomer needs `barge resume`. So does one of an earlier release, which bans the asker for some seconds.
A quorum of one needs `barge resume` after each reboot and after `barge signer init`, and after each start where it can keep no mark. `barge devnet` gives that order once all its nodes answer and none is ahead.
