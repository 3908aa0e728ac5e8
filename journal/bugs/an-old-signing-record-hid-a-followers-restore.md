# A former validator's old signing record hid its restore

- **Bug:** 12742
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10904](restored-validators-went-on-with-no-witness.md)
- **Tests:** `TestARestoreLeavesANoteUnlessTheStoreOrTheSigningRecordHasSurvived`

**How it showed.** Every node was restored, and `barge recover` let the chain replace blocks. The witness was a follower that had once been a validator.

**Cause.** Its `signing-copy.log` had survived, so the restore wrote no note. But that record ends with its time as a validator.

**Fix.** A restore that finds a record and no store writes a note about the store. That counts for a follower, and not for a validator.
