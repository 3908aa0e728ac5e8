# An archive behind a block that nobody could mend lost the intact blocks after it

- **Bug:** 351
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 326
- **Tests:** `TestABlockThatNobodyCanMendCostsANodeThatKeepsMoreNoOther`, `TestOnlyABlockThatHasExpiredAndCannotBeReadIsCalledPruned`, `TestABlockThatNobodyCanMendCostsNoOtherInAShortWindow`
- **Known issue:** If a blob is damaged at every node, an archive that is behind that block waits until it expires, and must then fetch the blocks after it within the grace. In a test network with a window of under about 100 s that can be too short, and intact blobs are then kept by no archive.

**How it showed.** It stood still for a whole window, and then jumped too far. Ten of ten intact blobs were 410 at every node. A node with `storage.keep` did the same in the test.

**Cause.** A peer offered an edge only once it had pruned the rotten block, which is a grace after its window. The edge is then a grace further on, and the blocks in between were being pruned.

**Fix.** A peer calls a block pruned once it has expired and a blob of it is damaged. An archive that stands still begins its wait a tour before the block expires. So the node jumps at once, and fetches what it skipped while the grace holds it.

**Cost.** It still stands still until the block expires, since no node commits a block without its blobs. The jump must come within the grace, which is an hour for a window of 18 days.
A test network's can be too short for that: with a grace of 3 s seven of the ten blobs were still lost, and with 10 s none. And a twin that is down delays the jump by four minutes.
