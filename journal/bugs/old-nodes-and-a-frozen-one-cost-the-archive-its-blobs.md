# Old nodes and a frozen one cost the archive its blobs

- **Bug:** 6633
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchiveKeepsUpWithOldNodesOfWhichOneIsFrozen`

**How it showed.** A new proxy had three nodes of `81703966`, one of them frozen. With 40 small blobs in a block, 1,520 of 4,000 expired unarchived. No release had this.

**Cause.** The archive asks for small blobs together, which old nodes refuse. A refusal stood only once every node had been heard or given up, so each block waited for the frozen one.

**Fix.** The first refusal ends `GetSeveral`, and the blobs are read one by one. Nothing is remembered, so a node is used in full as soon as it is upgraded.

**Cost.** While the proxy prefers an old node, each blob takes a read, as it did before.
