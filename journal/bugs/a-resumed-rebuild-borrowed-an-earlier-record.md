# A resumed rebuild borrowed an earlier block's record, and lost the blob with it

- **Bug:** 330
- **State:** fixed
- **Found by:** a tester of the store
- **Tests:** `TestARebuildThatResumesAmidSkippedBlocksBorrowsNoRecordThatIsPrunedEarlier`

**How it showed.** A node with `storage.keep` had filled in a block that repeated a blob of a much earlier one. It lost its index, that block's entry and that block's own record of the blob, and was killed once in the stage `blobs`.
It then reported no damage. When the earlier block was pruned, the blob was 503, 50 s before the end of the node's window.

**Cause.** A rebuild looks for a gap's blobs from the floor of the block before the gap on. One that resumed amid skipped blocks found no layout there, took zero for the floor, and searched every segment. It pointed the block at a record that pruning did not know to be in use.

**Fix.** The floor is that of the nearest block below the gap that is held, as it is without a restart.

**Cost.** None.
