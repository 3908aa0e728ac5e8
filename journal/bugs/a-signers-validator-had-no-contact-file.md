# A validator that rotated at its signer had no contact file

- **Bug:** 7641
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAContactFileFollowsARotationAndTheOrderThatUndoesIt`

**How it showed.** Once removed, such a validator could not be added again. The refusal asked for a file that no command had written. After an order that undid a rotation, the file named void keys, and a proposal with it waited for good.

**Cause.** Only a `barge charter rotate` that ran to its end renewed `contact.json`, and only if its home had one. A signer's has none.

**Fix.** The home that has the voting key keeps the file true to the charter. The command does so at once, and a running node or signer whenever it looks for retired keys. That covers an interrupted command, an order and a rotation by an earlier release.

**Cost.** A node now writes that file, and warns once if it cannot. A validator that had already left with a stale file still needs a new home.
