# Pruning deleted the charters that it had just recalled

- **Bug:** 4704
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestNothingIsPrunedByChartersThatCannotBeKept`, `TestAHomeKeepsTheChartersThatItsStoreRecalls`

**How it showed.** All validators got homes from before a charter, and an archive's store. After `barge prune` they waited for a charter that no node had.

**Cause.** The store [recalled the charters](a-restored-node-threw-its-index-away.md) into memory alone, and then pruned the blocks that announced them. A node that was killed early in its start could lose them too.

**Fix.** The store has the home save them first, in the node and in every command. If that fails, it prunes nothing.

**Cost.** On a full disk, a home that lacks charters needs room for them before it can prune.
