# A stalled node gave a payload's receipt

- **Bug:** 134
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAStalledNodeGivesNoPayloadsReceipt`
- **Known issue:** A node that is not live gives a payload's receipt, where 503 is promised. The receipt is true, but it is not the newest if that manifest has been committed again since.

**How it showed.** An independent review of the connectors saw it once. The documents were then narrowed to a blob's receipt, and have their old words again.

**Cause.** The route shares its lookup with the read of a payload's bytes, for which any copy of the manifest will do.

**Fix.** None yet, and none has been tried. Package `client` finds a payload's pieces by that receipt, so with a 503 it could read no payload in an outage, which breaks the fifth promise. It needs another way to find them first.

**Cost.** None.
