# A false event id at the tip gets 200

- **Bug:** 2810
- **State:** fixed
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestAStreamIsNotResumedAfterAFalseTip`

**How it showed.** The id has the height of the node's last block, and another hash. The stream gets 200, and ends without a reason at the next block. No false event is sent.

**Cause.** `requireParent` returns early if the next block does not exist yet.

**Fix.** An id at the tip's height is compared with the tip's hash.

**Cost.** None.
