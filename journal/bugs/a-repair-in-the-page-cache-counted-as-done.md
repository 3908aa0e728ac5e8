# A repair that was only in the page cache counted as done

- **Bug:** 13254
- **State:** fixed
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestARepairThatAKilledProcessHasLeftInThePageCacheIsSyncedBeforeItCounts`

**How it showed.** A node was killed between a repair's write and its `fsync`. After the restart it said that it was whole, but what a power cut would have left of its disks lacked the blob.

**Cause.** The block read well, so it left the record of damage, and nothing was written or synced again.

**Fix.** A block's files are synced before it leaves the record, cold ones with no lock held.

**Cost.** One more `fsync` for each repaired block and file, which finds nothing to write if the repair has just synced it.
