# Restoring every machine leaves no trace

- **Bug:** 5002
- **State:** partly fixed
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestValidatorsThatAreAllRestoredByTheRunbookWaitForALateFollower`, `TestTheBackupOfAHomeAloneRemembersTheFollowers`, `TestSeedsThatRestoreEveryValidator`, `TestValidatorsWaitForAFollowerThatOnlyOthersRemember`, `TestRebootedValidatorsNeedMostFollowersOrTheOperator`, `TestALostRecordOfFollowersIsNotTakenForAnEmptyOne`, `TestAFollowerThatHasLongBeenGoneIsForgotten`; for what is left, `TestRestoringEveryMachineReplacesNoBlock`

**How it showed.** If every validator's machine was restored and rebooted, and no node with later blocks reached them within 1.2 s, they replaced those blocks. A follower that started 6 s late was enough.

**Cause.** They saw what they would after a power cut of all. We had called that beyond any fix, but [the two histories](../two-histories.md) had no followers.

**Fix.** A validator remembers each follower that it hears once the chain has a block. When a wait would end because every validator has answered, over half of the remembered followers must have been heard too. Only `barge resume` overrides that. `barge recover` does not, since validators that the runbook restored all ask for it at once.

| Choice | Why not otherwise |
|---|---|
| The answers pool who is remembered and who is heard | A follower has three gateways. If each validator waited only for its own, ten of thirteen would remember nobody, go on, and release the rest as a proved third. If each held the others back for its own, one dead follower could stop 120 validators |
| Nobody dials a follower | Followers call validators anyway, and may have no address that can be reached |
| Over half | With all, one dead follower would need the operator. With one, an empty one would do |
| Copies in the home, `data/`, the store and the state folder | The runbook tells users to leave the state folder out of backups, a home may be read-only, and the store's backup is optional but usually newer |
| A waiting validator adds nobody | New, empty followers could outnumber those of the backup |
| A list that cannot be read counts as one follower that is never heard | It then needs the operator, unless the others' lists outvote it |
| No copy at all counts as an empty list | Every store that this release has served followers from has one. So that is a launch or the home of an earlier release, and both must go on |
| A follower is forgotten after a day of uptime | Retired ones would otherwise add up to a majority. No outage counts |

**What is left** is a limit of the fault model, and takes disk snapshots, since `barge restore` now [leaves a note](../restore-notes.md). If over half of the remembered followers were put back too, or the backups remember none, all is as after a power cut. That includes a backup from before the first follower joined, and one of an earlier release. A follower whose contacts are all followers is not remembered.

**Cost.** After nearly all validators have rebooted, the chain waits for most followers or for `barge resume`. Followers that lie or are dead can force that. A validator that no follower calls learns of them with its next question, up to eight retries later. A launch, a restart of processes and a reboot beside a proved third cost nothing. An answer to a waiting validator grows by at most 98 bytes a follower, and the list is written when a follower is new, and once an hour for each.
