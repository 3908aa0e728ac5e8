# A sitting validator's retired key could not be revoked

- **Bug:** 6733
- **State:** fixed
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestARetiredKeyIsRevokedWhileItsValidatorStays`

**How it showed.** `barge ticket revoke` refused a key that a validator had rotated away. Through a follower of an earlier release, a copy of the old home read new blobs and had a post saved.

**Cause.** [An earlier fix](the-printed-revocation-misses-a-leaver-that-rotated.md) took that revocation for needless, since nodes now make a retired key a guest. Nodes of earlier releases admit it until it is revoked.

**Fix.** The command revokes the key. It warns that the validator stays, and that shutting it out takes a charter and the same command again.

**Cost.** A script that revokes a rotated validator before its removal is in force gets success, as in earlier releases. Only the warning says that the newer key is still good.
