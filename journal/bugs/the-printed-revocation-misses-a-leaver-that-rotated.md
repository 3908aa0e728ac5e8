# The printed revocation misses a leaver that has rotated

- **Bug:** 4305
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestThePrintedRevocationShutsOutALeaverThatHasRotatedSince`

**How it shows.** Whoever has stolen a validator's home rotates its keys between the proposal to remove it and the approval. The revocation that the proposal printed then succeeds, and the thief's node stays live and gets posts committed.

**Cause.** A revocation names one key, and a former member is admitted by any that its name has had.

**Suggested fix, untried.** Revoke all of that name's keys, by one rule with bug 2004.
