# In a stall a proxy withheld archived blobs by commitment

- **Bug:** 12107
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAnArchivedBlobIsFoundByItsCommitmentInAStall`

**How it showed.** While the chain had no quorum, `barge get --archive` failed for a blob that only the proxy had, although its pointer gave the bytes.

**Cause.** The archive has no index by commitment, and asks the nodes for the height. A stalled node refuses that route, since a later copy may exist.

**Fix.** Its 503 names the block that it knows of, as `height`. The proxy checks the bytes anyway.

**Cost.** With every node down, a read by commitment still needs the height in its URL. Pointers and records have it.
