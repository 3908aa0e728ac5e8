# A registry that all nodes had lost halted the chain

- **Bug:** 523
- **State:** fixed
- **Found by:** a tester of the black box's cases
- **Tests:** `TestARegistryThatEveryNodeHasLostCanBePostedAgain`

**How it showed.** The registry in force was lost in its block and in `documents/` at every node. No validator voted, and posting the registry again did not mend it.

**Cause.** A node took a missing registry only from a peer, and without it took no post.

**Fix.** A node also takes it from `POST /v1/registry`. The tip names its hash, so it needs no other proof. `barge namespace restore` rebuilds the bytes from the JSON that each change prints, and sends nothing that the last block does not name.

**Cost.** None. Somebody must have kept that JSON or the bytes, since signatures are salted.

**Checked.** A model-written second reading found that a node takes only bytes that a certified header names. The test fails without the fix.
