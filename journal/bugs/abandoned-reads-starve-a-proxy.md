# Abandoned reads use up a proxy's allowance at its nodes

- **Bug:** 3008
- **State:** fixed
- **Found by:** a model that tested the programs
- **Tests:** `TestAbandonedReadsDoNotHoldUpAPut`, `TestAbandonedReadsOfNearHeightsAreBoundedAtTheNodes`

**How it showed.** A stranger sent 2,500 reads a second of made-up pointers, and hung up on each. 13 of 15 puts took over 3 s, and the proxy reached 750 MiB. In one run the flood outlasted the retention, and 4 of 14 confirmed frames were lost.

**Cause.** An attempt at the nodes outlives its caller, and nothing counts those attempts.

**Fix.** Each attempt holds one of 128 turns at the nodes, or of 128 at the archives, until it ends. The turns are divided among callers as a node's are, and a caller that leaves before its turn makes no attempt. Posts and the archive's own work take none. No node is asked for a height that is more than 1,000 blocks and a minute above a tip that was just seen.

**Cost.** At most 128 blobs or headers are being fetched from each source at once.
