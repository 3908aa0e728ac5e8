# A ticket for a hand-made key could not be revoked

- **Bug:** 4703
- **State:** fixed
- **Found by:** a model that tried to break the fix of [bug 3113](an-older-private-key-was-published.md), before that was released
- **Tests:** `TestNoFollowerIsBeyondRevocation`

**How it showed.** `barge ticket` admitted a point of mixed order, which `barge ticket revoke` then refused as a likely private key.

**Cause.** The two had different ideas of a public key.

**Fix.** No new ticket is issued for such a key. One that the chain names, or that a node lists as a follower, is public already, and can be revoked.

**Cost.** To revoke such a follower, the command must be given a node to which it has connected.
