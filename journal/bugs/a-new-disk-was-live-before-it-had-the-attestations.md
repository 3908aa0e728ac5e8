# A new disk was live before it had the attestations

- **Bug:** 12352
- **State:** fixed
- **Found by:** a model that read the design
- **Tests:** `TestANewNodeOwesItsPeersAttestationsUntilTheyAreOnItsDisk`, `TestOnlyAttestationsByRetiredKeysCannotBeSignedAgain`, `TestALongPastWithoutAttestationsIsSweptAtOnce`

**How it showed.** By reading: replacing disks in turn could lose attestations, and those of retired validators cannot be made again.

**Cause.** Only a newcomer waited for the sweep, and only a keeper's status showed it.

**Fix.** A start with an empty store leaves a note beside the slots. It stays until a sweep has reached the tip, and its copies are durable. The status says `copying` meanwhile, and [the node is not whole](../wholeness.md) while any that it has yet to copy were signed by retired keys.

**Cost.** After a change of validators, a new node with a long window of small blocks is `live` later.
