# A proxy finds a restored frame only on one node's word

- **Bug:** 2614
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestARestoredFrameIsServedWithEveryNodeDead`, `TestOneLiarDoesNotHideARestoredFrame`

**How it shows.** After a rollback, frames were put again, and a proxy archived the copies. Their published pointers got 503 while all nodes were down. They also did while the first node named a false height for the copy.

**Cause.** `Reposted` takes the first answer of `ClaimedHeight`, and asks nobody else after a miss. It never asks the archive by commitment.

**Suggested fix, untried.** Try each node's claim, and note in the archive where a copy was found.
