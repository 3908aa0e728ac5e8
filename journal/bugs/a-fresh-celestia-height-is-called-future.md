# A Celestia height that was just confirmed is "from the future"

- **Bug:** 2808
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestAHeightThatANodeHasJustConfirmedIsNotFromTheFuture`, `TestANodeThatLagsCallsNoConfirmedHeightFuture`

**How it shows.** `blob.GetAll` followed a `blob.Submit` at a validator at once. A live follower refused 8 to 18 of 30 reads, and a proxy 29 or 30. A retry succeeded.

**Cause.** The read compares its height with `Latest`, and does not wait. A proxy's `Latest` may be two intervals old. `blob.Get` and `header.GetByHeight` share the code.

**Fix.** A host calls a height future only on a quorum's word from after the call, as a node does for a 404.

**Cost.** That answer takes a round trip to the validators, and a reader that has caught up gets it at each poll. Without a quorum it is "unavailable".
