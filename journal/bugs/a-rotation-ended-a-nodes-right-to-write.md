# A rotation ended a node's right to write

- **Bug:** 7220
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestARotationWaitsUntilTheNewKeyMayWriteWhereTheOldOneDid`

**How it showed.** A validator signs for a rollup, and rotates its voting key for the first time. A minute later it refuses that rollup's posts.

**Cause.** The first rotation replaces the network key too, which is the registered writer. The command only warned, and nobody could register the new key sooner, since the command made it.

**Fix.** The command makes the key, names it, and waits until every namespace that lists the old one lists that too. Nothing is on record until then. If it is stopped, a later run takes up the key that the operator has registered.
The node could go on signing with the old key instead. But that has voted and must be erased after a window, so the rollup would then stop with nobody watching.

**Cost.** Such a rotation needs the operator, or `--stop-writing`. `--network-key` is for a break-in, and so waits for nobody.
