# The operator's commands can act on another chain

- **Bug:** 3104
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestARevocationDoesNotGoToAnUnnamedChainInSilence`

**How it shows.** A rehearsal with the same operator's key still runs on the operator's machine. Without `--genesis`, `ticket revoke` says "Registry 1 is in force", and the real follower stays in. `contract start` prints the rehearsal's validators.

**Cause.** `loadGenesis` believes a node on loopback without a word, and no output names the chain.

**Suggested fix, untried.** Require `--genesis` wherever the operator's key signs, and in `contract start`. Print the chain's id.
