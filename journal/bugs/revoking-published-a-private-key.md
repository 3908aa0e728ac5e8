# `barge ticket revoke` published a private key

- **Bug:** 3010
- **State:** fixed
- **Found by:** a model that tested bad input
- **Tests:** `TestNoChangeOfTheRegistryPublishesAPrivateKey`, `TestARegistryThatHasPublishedAPrivateKeyCanStillBeChanged`

**How it showed.** The operator gave the command the digits of a leaked `node.key`. It succeeded, the private key was on the chain for good, and the follower stayed in.

**Cause.** The fix of [bug 1120](a-private-key-was-registered-as-a-writer.md) relied on the chain's rule that a writer is a point of the curve. Revoked keys have no such rule.

**Fix.** `Client.ChangeRegistry`, which every command and program goes through, checks each key that a change adds before it signs. A dry run makes the same check. [Bug 3113](an-older-private-key-was-published.md) has the rule.

**Rejected.** A rule of the chain would make stored registries invalid.

**Cost.** A change that adds a key asks each node for its followers, and waits up to a second for that.
