# A rotated validator does not start without its state folder

- **Bug:** 2512
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARotatedValidatorStartsWithoutItsStateFolder`

**How it shows.** A validator with `storage.state_dir` is backed up a window after its rotation, when the new network key has become `node.key`. Restored from that home alone, it exits with "the key is not a validator's in genesis.json". The runbook's optional backup of blocks has the charters that it lacks.

**Cause.** Both copies of the charters are outside the home's backup, and `home.Load` needs one to know the key.

**Suggested fix, untried.** Let a home whose name is a validator's start, and fetch the charters.
