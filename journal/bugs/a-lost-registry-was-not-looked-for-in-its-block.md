# A lost registry was not looked for in its block

- **Bug:** 133
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALostDocumentIsFoundInItsBlock`
- **Known issue:** If every node loses `data/store/documents/` after the registry was changed, the chain stalls until the operator gives one node a copy, even while the block that carried the registry is still held.

**How it showed.** [The journal](../registry.md) admitted it. A store that has lost the file does not find the registry, although it holds its block. A validator without the registry casts no vote.

**Cause.** A node looks only for the file, and then asks its peers, which do the same.

**Fix.** None yet, and none has been tried. A store could look the hash up among its blobs, and write the file again. Once the block has expired everywhere too, no node has the bytes, and only [a backup](../../docs/runbook.md#a-node-that-lacks-the-registry) helps.

**Cost.** None.
