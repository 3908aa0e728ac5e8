# A backup that lacked a rotten blob exited with 0

- **Bug:** 10306
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestABackupCountsRotThatItsNodeHasYetToFind`

**How it showed.** A bit flipped in an archive's only copy. The node answered 503, but its backup exited with 0. Once the earlier backup was removed, the blob was gone.

**Cause.** A backup counted only short files and the damage in the index. What a read had found was in the node's memory alone, and what no read had found was nowhere.

**Fix.** The node now puts such damage on record. The backup also checks the blobs of its copy against their commitments, once for each file: see [the design](../backups.md#what-exit-code-0-means).

**Cost.** Each new segment is read back and hashed once, on one core. The newest few, and any with damage, are read at every backup. That was not measured at the size of a real window.
