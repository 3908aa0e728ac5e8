# A new disk was live before it had the attestations

- **Bug:** 12104
- **State:** fixed
- **Found by:** a model that read the design, and one that tested the contracts' clients
- **Tests:** `TestANewNodeOwesItsPeersAttestationsUntilTheyAreOnItsDisk`, `TestOnlyAttestationsByRetiredKeysCannotBeSignedAgain`, `TestALongPastWithoutAttestationsIsSweptAtOnce`

**How it showed.** Two of four validators had retired. The four disks were replaced in turn, each once the last node was `live`, which took 8 s. No node then had the attestations of 20 of 23 sampled blocks, and nobody could sign them again.

**Cause.** Only a newcomer waited for the sweep, and only a keeper's status showed it.

**Fix.** A start with an empty store leaves a note beside the slots. It stays until a sweep has reached the tip, and its copies are durable. The status says `copying` meanwhile, and [the node is not whole](../wholeness.md) while any that it has yet to copy were signed by retired keys.

**Cost.** After a change of validators, a new node with a long window of small blocks is `live` later: after 40 s in that case.
