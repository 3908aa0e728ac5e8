# A lost registry was not looked for in its block

- **Bug:** 133
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestALostDocumentIsFoundInItsBlock`

**How it showed.** [The journal](../registry.md) admitted it. A store that has lost the file does not find the registry, although it holds its block. A validator without the registry casts no vote.

**Cause.** A node looked only for the file, and then asked its peers, which did the same.

**Fix.** A store that lacks the file looks the hash up among its blobs, and writes the file again. Once the block has expired everywhere too, no node has the bytes, and only [a backup](../../docs/registry.md#restore-a-lost-registry) helps.

**Cost.** None.
