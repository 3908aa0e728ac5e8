# Restored signers left no note, and the chain replaced blocks

- **Bug:** 12741
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10904](restored-validators-went-on-with-no-witness.md)
- **Tests:** `TestARestoredSignerTellsItsNodeUntilItIsProved`, `TestRestoredSignersHoldTheirNodesBack`

**How it showed.** Every signer and every node's `data/` were restored, from backups of one height. The chain went on with no command, and a saved blob got 404.

**Cause.** The restore wrote no note for a node whose signer was taken to have survived, and none for a signer. We had guessed that its node would notice the blank record. But no peer remembered a vote, since all records were blank.

**Fix.** A signer's home gets a note like a node's. The signer names it when its node opens the record, until its start is proved. The node keeps it from then on.

**Cost.** As for validators without signers.
