# A keeper that loses its index and a catalog entry loses that block

- **Bug:** 5006
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAKeeperFindsABlockWithoutItsEntryAfterItsPeersHavePrunedIt`

**How it shows.** A node that keeps blobs for longer than its peers loses its index, and one entry of its catalog is damaged. If that block lies in the last, unfinished file of headers and its peers have pruned it, the node never serves it again, though the blobs are on its disk. That takes a retention of under 1,024 blocks.

**Cause.** Peers send expired headers without the references to their blobs, and without those `locator.fill` looks for nothing.

**Fix.** A rebuild takes the references from the rows' tables in the segments, and checks them against the brief header. Only rows that were staged had a table, and a commit could free it. So a keeper now writes one for every other row that it commits, and frees none of them.
The traces alone would not do: they have only a hash of the namespace, and nothing of a skipped blob.

**Cost.** At a keeper, about 80 bytes for each row that came by sync, and 40 to 100 for each of its blobs. A block that was synced by an earlier release, or before the node became a keeper, has no tables. The block's certificate stays lost, so it counts as damaged.
