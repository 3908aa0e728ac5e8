# Ordinary nodes were taken for archives

- **Bug:** 117
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the client
- **Tests:** `TestANodeThatOnceServedWhatHadExpiredHoldsUpNoRefusal`

**How it showed.** A node had once served a blob past its `expires_at`. When it was later killed, every "expired" waited for it until the context ended.

**Cause.** The first fix of bug 105 took such a node for an archive. Every node does that after an outage, and since the fix of bug 13 for some hours anyway.

**Fix.** That guess is gone. The caller names its archives.

**Cost.** None.
