# An empty last block hid that the index was not that of the volume

- **Bug:** 7400
- **State:** fixed
- **Found by:** a model that tested the store's fixes
- **Tests:** `TestAnIndexOfOtherSegmentsIsNoticedThoughItsLastBlocksAgree`, `TestAnIndexThatHasRunWithoutItsOwnVolumeStays`

**How it showed.** As a lead, which a test of the store confirmed with last blocks that agree. As in [bug 7065](a-new-index-destroyed-a-volume-that-came-back.md), an archive with a new disk ran once before the volume of its blobs was mounted.
The next start noticed nothing, and went by an index that has other blobs in the archived ones' places. That depends on when each run ends a segment, and four runs of real nodes on an idle chain did not show it.

**Cause.** The fix of that bug compared only the catalog's last entry with the index. That of an empty block says no more than where the segments ended, on which two runs easily agree.

**Fix.** Each start leaves a random name beside the index and beside the segments. If the next finds that they differ, it compares every entry with the index, and rebuilds that if one disagrees.
The names alone set no index aside, so one that is lost, or a crash between the two, costs only time.

**Not built.** The last block that has blobs can agree by chance too, as in the test. To read the whole catalog at every start would take ever longer on an archive. A name that lasts for a store's life would be in its backups too.

**Cost.** Four more fsyncs at each start, and one reading of the catalog if the names differ. If both runs were of an earlier release, there are no names, and only the last entry is compared.
