# A node that was behind was banned for a message of its last charter

- **Bug:** 6420
- **State:** fixed
- **Found by:** the simulator, on the longer storm of seed 8596935389
- **Tests:** `TestBulkThatAStragglersStandingHasOvertakenBansNobody`

**How it showed.** A validator started with an empty disk, 270 heights after a charter had begun. Its loss notices of the first charter reached a peer after its new standing did, and that peer banned it.

**Cause.** A message of the last charter was excused only during the first 64 heights of the next. But a node that was behind changes its charter at any time. The seed's own order is one that only the simulator makes, since a real session keeps small frames in order. A standing does overtake bulk there, such as stripes and shards, with the same result. We did not show that on real processes.

**Fix.** For 30 s after a peer has changed its charter, a message that does not fit ours is dropped without a ban.

**Cost.** On a chain that has changed its charter, a Byzantine peer can claim that excuse again and again. Its budget still holds, and it is still banned for a forged signature, or for a fault in what means the same under every charter.
