# The printed revocation misses a leaver that has rotated

- **Bug:** 4305
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestThePrintedRevocationShutsOutALeaverThatHasRotatedSince`, `TestOnlyTheLastKeyOfALineStandsForItsNode`

**How it showed.** Whoever has stolen a validator's home rotates its keys between the proposal to remove it and the approval. The revocation that the proposal printed then succeeds, and the thief's node stays live and gets posts committed.

**Cause.** A revocation names one key, and a former member is admitted by any that its name has had.

**Fix.** `barge ticket revoke` lists the leaver's whole [line of keys](a-retired-network-key-outlasts-a-revocation.md) in the registry, so nodes of earlier releases refuse them too. While the line ends in a validator's key, it [revokes only the named key](a-retired-key-could-not-be-revoked.md), and says so.
Having nodes extend each revocation along the line was rejected. An honest validator whose stolen key had once been revoked would be shut out on leaving.

**Cost.** 32 bytes of the registry for each key. A revocation that an earlier release made must be repeated. `namespace apply` revokes only the keys that its file lists.
