# A new archive copied the window's attestations last

- **Bug:** 7648
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANewKeeperOfAnOldChainCopiesTheWindowFirst`

**How it showed.** The first archive of an old chain sought attestations from block 1 on, though no node had those. Those of its own first blocks had expired at its peers before it got there, so nobody could prove their blobs (V1).

**Cause.** One sweep went from the oldest height, and a page that nobody has takes some seconds. That is about four days for each year of the chain.

**Fix.** A keeper has two sweeps. One has the chain's window, and then trails the recent blocks. The other has the older heights, and runs only while the first has nothing to do. The heights are divided anew after each sync.

**Cost.** None. After each start the status still says `copying` for as long as the older pages take.
