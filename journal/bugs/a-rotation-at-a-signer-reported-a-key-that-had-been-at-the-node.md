# A rotation at a signer reported a key that had been at the node

- **Bug:** 12600
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignerKnowsWhichVotingKeysHaveBeenAtItsNode`

**How it showed.** A rotation was on record when the home was split. The last step of moving to a signer, `barge charter rotate`, only waited for it, and reported a voting key that had been made on the node's machine.

**Cause.** The command takes a rotation that is under way for its own, so that it can be run again. A signer's home did not know which voting keys had been made in it.

**Fix.** A signer's home lists the keys that it makes. If a rotation brings another voting key, the command says so and makes one more.

**Cost.** That step may then take 1,024 blocks longer.
