# A signer's first rotation installs a key from the node

- **Bug:** 4306
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANetworkKeyThatASignerRotatesInWasNotAtTheNodeBefore`

**How it showed.** An intruder copies a node's home between `barge signer init` and the first rotation. The operator runs `barge charter rotate --network-key` at the signer, as is advised after a break-in. The network key that comes into force is in the intruder's copy.

**Cause.** The first rotation takes the spare key that `signer init` made at the node, with or without the flag.

**Fix.** With `--network-key` the command takes only a key that it has made in the signer's home, and which it names there in `next-network-key.json`.

**Cost.** The first rotation with that flag now also asks for the key to be copied to the node, and for a second run.
