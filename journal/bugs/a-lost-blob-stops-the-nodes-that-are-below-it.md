# A lost blob stops the nodes that are below it

- **Bug:** 13251
- **State:** open
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestANodeWithAnOldStorePassesABlockThatHasALostBlob`

**How it shows.** One blob is damaged at every node, and counts as lost. A new archive, or a node whose store ends below that block, then syncs up to it and stands still until it has expired. Nothing more is lost.

**Cause.** No node commits a block without all its blobs. Only a new node passes such a block, by [a base](../joining-at-the-tip.md), and an archive takes none.

**What helps.** Seed the node from another's backup. One that keeps no more than the chain can also start with an empty store.

**Left to try.** Let a node take a base once every peer has denied its next block. A node that has served clients would then have a gap below its tip, and an archive would fetch last what its peers prune first. Neither has been built.
