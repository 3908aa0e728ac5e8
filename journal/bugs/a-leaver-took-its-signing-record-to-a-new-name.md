# A removed validator took its signing record to a new name

- **Bug:** 7067
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestALeaverWithoutAKeyIsNotToldToMoveItsSigningRecord`, `TestARemovedValidatorStillStartsAWindowLater`

**How it showed.** A removed validator came back under a new name, with its `data/`, as the manual said. It exited as soon as a charter proposed it as a validator.

**Cause.** That folder has the old name's signing record, which a newcomer rightly refuses.

**Fix.** Such a node now [keeps its home and name](a-removed-validator-erases-its-only-key.md), and `follower-contact.json` can make it a validator again. One whose key 1.0.0 has erased is told to move only `data/store`.

**Cost.** A home that was moved by the old steps still exits then, and says which file to move away. A leaver with a signer needs a new home to validate again.
