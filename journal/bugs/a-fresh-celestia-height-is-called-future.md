# A Celestia height that was just confirmed is "from the future"

- **Bug:** 2808
- **State:** open
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestAHeightThatANodeHasJustConfirmedIsNotFromTheFuture`

**How it shows.** `blob.GetAll` followed a `blob.Submit` at a validator at once. A live follower refused 8 to 18 of 30 reads, and a proxy 29 or 30. A retry succeeded.

**Cause.** The read compares its height with `Latest`, and does not wait. A proxy's `Latest` may be two intervals old. `blob.Get` and `header.GetByHeight` share the code.

**Suggested fix, untried.** Look again, or confirm, before a near height is called future. The test covers the proxy.
