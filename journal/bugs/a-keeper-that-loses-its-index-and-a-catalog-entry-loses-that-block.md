# A keeper that loses its index and a catalog entry loses that block

- **Bug:** 5006
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAKeeperFindsABlockWithoutItsEntryAfterItsPeersHavePrunedIt`

**How it shows.** A node that keeps blobs for longer than its peers loses its index, and one entry of its catalog is damaged. If that block lies in the last, unfinished file of headers and its peers have pruned it, the node never serves it again, though the blobs are on its disk. That takes a retention of under 1,024 blocks.

**Cause.** Peers send expired headers without the references to their blobs, and without those `locator.fill` looks for nothing.

**Suggested fix, untried.** Rebuild the references from the segments, and check them against the brief header.
