# A trace during a rebase wedged sync

- **Bug:** 37
- **State:** fixed
- **Found by:** an independent review of storage and catching up
- **Tests:** `TestAFastForwardGoesOnAfterACommitIsTraced`

**How it showed.** After a settled fork, an emptied node that was crossing the expired heights stayed at height 0.

**Cause.** `Trace` dropped the edge, but the peers stayed marked as having pruned the next block, so none was asked for another.

**Fix.** `Trace` clears those marks.

**Cost.** One more request to a peer.
