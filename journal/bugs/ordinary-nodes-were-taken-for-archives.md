# Ordinary nodes were taken for archives

- **Bug:** 117
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the client
- **Tests:** `TestANodeThatOnceServedWhatHadExpiredIsNotTakenForAnArchive`

**How it showed.** A node had once served a blob past its `expires_at`. When it was later killed, every "expired" waited for it until the context ended.

**Cause.** The first fix of bug 105 took such a node for an archive. Every node does that after an outage, and since the fix of bug 13 for some hours anyway.

**Fix.** That guess is gone: a node says itself what it keeps. But since the last fix of bug 105, any node that does not answer at all holds up "expired". That is [bug 161](a-silent-node-holds-up-expired.md), which has taken over this bug's first test.

**Cost.** None.
