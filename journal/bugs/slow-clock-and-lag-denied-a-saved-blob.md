# A node with a slow clock that lagged by as much said 404 for a saved blob

- **Bug:** 8
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestNotFoundWaitsUntilTheNodeHasAllThatWasCommittedBeforeTheRead`, `TestOnlyAQuorumLetsANodeWithASlowClockRuleABlobOut`, `TestANodeWithASlowClockDeniesNoBlobWhileItCatchesUp`

**How it showed.** With its clock 3 s behind and its blocks 3 s late, a follower said 404 to 30 of 30 reads of saved blobs. The promises admitted the case.

**Cause.** Old blocks looked new by its clock.

**Fix.** The same as for [a paused node](paused-node-denied-a-saved-blob.md). The exception is gone from the promises, and from the checker of records.

**Cost.** None beyond that fix's.
