# The collector's ballast could take 120 MB

- **Bug:** 514
- **State:** fixed
- **Found by:** a review of outside assumptions
- **Tests:** `TestTheCollectorFollowsTheLiveHeap`

**How it showed.** With 300 validators in the genesis, 2 starts in 100 took 131 MB and not 12.

**Cause.** Go zeroes an allocation that overlaps pages which have been used, as after a collection during the start.

**Fix.** There is no ballast. [A memory limit follows the live heap](../cpu.md#no-ballast).

**Cost.** None that was measured.

**Checked.** A model-written second reading found no way for the limit to stay behind the heap. The test fails if the limit is set only once.
