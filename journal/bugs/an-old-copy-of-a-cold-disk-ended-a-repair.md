# An old copy of a cold disk ended a repair

- **Bug:** 13265
- **State:** fixed
- **Found by:** the seeded test of operators' actions, on seed 41693
- **Tests:** `TestARepairThatAKilledProcessHasLeftInThePageCacheIsSyncedBeforeItCounts`

**How it showed.** Amid the repair of a cold file, an old copy of its disk was mounted for a while. When the right disk was back, the node said that it was whole, with holes in that file.

**Cause.** Not traced step by step. Reads go to a folder even while it is refused, so a damaged block could read well from the copy, and leave the record. The seed passes once that cannot happen.

**Fix.** A block leaves the record by a read only while its folder is known to be the right one.
