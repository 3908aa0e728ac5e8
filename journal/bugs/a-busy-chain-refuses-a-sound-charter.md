# A busy chain refuses a charter that needs a distant validator

- **Bug:** 6851
- **State:** fixed
- **Found by:** a model that tested the fixes of charters and full disks
- **Tests:** `TestAFarValidatorIsHeardOnAQuickChainOfSmallBlocks`, `TestAQuorumInOneRegionHearsAFarValidatorUnderLoad`

**How it shows.** Three validators are near each other and one is far, with `max_blobs` 48 and 16 posts a second. The removal of a near one is refused eight times of eight, because the far one was not heard lately. Without posts it is announced.

**Cause.** Quick blocks outrun the far validator's votes. The fix of bug 1310 allows for that only on chains with large blocks.

**A first fix failed.** To allow one more block on every eager chain passed the marked test. But three blocks fit into one crossing of the world. In the simulator the far validator still counted as down at 4 of 36 heights, and with large blocks at 76 of 81.

**Fix.** On an eager chain, a far validator with an open session is heard if it has voted on the last block that is 0.52 s old, or on a later one. That block is at most eight below the tip. In the same runs it never counts as down.

**Cost.** Such a validator keeps its turns under load, and each takes a round trip to it. One that freezes stays in the headers for up to 0.52 s.
