# No status named the height to give up if the signing logs were kept

- **Bug:** 153
- **State:** fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestAValidatorWhoseStoreIsOlderThanItsRecordNamesTheHeightToGiveUp`

**How it showed.** Every store was put back from height 49 to 7, and the signing logs were left. The validators did not vote, and said only that no block had come lately. "Giving up blocks" thus gave 7, which disowned nothing, and the chain stayed halted.

**Cause.** A validator signs nothing more than one height below its record's highest. The status had no reason for that.

**Fix.** A stalled validator names the height at which it has signed, and the runbook's steps use it.

**Cost.** None.
