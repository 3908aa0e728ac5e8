# Restored signers took a mere draft

- **Bug:** 13111
- **State:** fixed
- **Found by:** a model that tested orders and restores
- **Tests:** `TestTheNodeOfARestoredSignerTakesNoDraftForAnOrder`

**How it showed.** Validators and their signers were restored from before a charter, into homes that had their `config.toml` already. They took an unfinished draft for an order, and two chains gave receipts.

**Cause.** Such a node's own note is only about its store. The check of [bug 12746](the-help-had-a-draft-used-as-an-order.md) ran at the start, before the signer had shown its note.

**Fix.** The node repeats the check whenever it opens the record of a signer that has a note, before anything is signed. It exits with the same error, and the signer keeps its note.

**Not chosen.** The signer could refuse to start. But it has no store to tell it that the era has begun, and it is the node that waits for later validators.
