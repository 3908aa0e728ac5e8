# Resume, as the manual printed it, forked the chain after barge restore

- **Bug:** 10903
- **State:** fixed
- **Found by:** a model that tried suspected forks on the real programs
- **Tests:** `TestRestoredValidatorsGoOnBelowAnAbsentFollowerOnlyByAnOrder`, `TestSeedsThatRestoreByTheCommand`, `TestOnlyTheNotesOfRestoresKeepTheOperatorFromForkingTheChain`, `TestARestoreLeavesANoteUnlessTheStoreOrTheSigningRecordHasSurvived`, `TestARestoredQuorumCatchesUpFromAFollowerAndDoesNotFork`

**How it showed.** All four validators were restored, and both followers were cut off. The statuses asked for `barge resume` and `barge recover`. A saved blob then got 404, and all nodes stopped for a fork when the followers returned.

**Cause.** `barge restore` left no trace, and a record that was known to be lost did not limit whom the operator could excuse. We had called that [a limit](the-operator-can-leave-out-the-only-holder.md).

**Fix.** [The note of a restore](../restore-notes.md). Both commands refuse, and the status names the absent nodes and the order.

**Cost.** If the validators without notes are no quorum, an absent validator, or half of the followers, stops the chain until it returns or an order is made. Of four validators, one that is dead, one that has lost its record and one that was rebooted are enough.
