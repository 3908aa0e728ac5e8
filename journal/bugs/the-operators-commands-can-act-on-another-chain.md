# The operator's commands can act on another chain

- **Bug:** 3104
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestARevocationDoesNotGoToAnUnnamedChainInSilence`

**How it showed.** A rehearsal with the same operator's key still runs on the operator's machine. Without `--genesis`, `ticket revoke` says "Registry 1 is in force", and the real follower stays in. `contract start` prints the rehearsal's validators.

**Cause.** `loadGenesis` believes a node on loopback without a word, and no output names the chain.

**Fix.** A command that is given `--operator-key` needs `--genesis` or `$BARGE_GENESIS`, and so does `contract start`. One check in `clientFlags.run` covers all of them.

**Cost.** Scripts that left the genesis out must name it.
