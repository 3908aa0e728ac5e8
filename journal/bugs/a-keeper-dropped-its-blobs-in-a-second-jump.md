# A node with storage.keep dropped what it was to keep in a second jump

- **Bug:** 16
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestAKeeperDropsNothingInASecondJump`

**How it showed.** A new node had jumped and fetched half the window when it was cut off for longer than the chain's retention. It jumped again, and gave up all that it had fetched.

**Cause.** After a jump the guard on its window was lifted until it had caught up, however much it held by then.

**Fix.** The guard is lifted only while the node holds nothing but the one reply that came with the edge. Without that exception, a node whose headers took longer than the peers' grace would wait out its whole window for a few blocks that it has never served.

**Cost.** A node that is cut off in this way now waits for a peer that has the blocks, as any other with `storage.keep` does. Just after a jump its tip is at the edge, so an absence of more than the grace is enough for that, and it may wait for the whole of `storage.keep` to protect a few blocks. That is bug 125, which is open.
