# A proxy finds a restored frame only on one node's word

- **Bug:** 2614
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestARestoredFrameIsServedWithEveryNodeDead`, `TestOneLiarDoesNotHideARestoredFrame`

**How it showed.** After a rollback, frames were put again, and a proxy archived the copies. Their published pointers got 503 while all nodes were down. They also did while the first node named a false height for the copy.

**Cause.** `Reposted` takes the first answer of `ClaimedHeight`, and asks nobody else after a miss. It never asks the archive by commitment.

**Fix.** Every node's claim is tried. If the store has the blob, the archive's own blocks are searched too, from the last order's height on. That search outlasts the request, and its result is kept for the run.

**Rejected.** A note of where a copy was found. A proxy that had never been asked for the frame would have none.

**Cost.** After a restart with the nodes down, a frame that was restored long after its order gets 503 until the search has reached it.
