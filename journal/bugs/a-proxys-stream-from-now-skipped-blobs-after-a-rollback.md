# A proxy's stream from now skipped blobs after a rollback

- **Bug:** 10411
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAStreamThatHasSeenNoBlockEndsAtARollback`, `TestARollbackOfQuietBlocksTakesAStreamBackToItsStart`

**How it showed.** A stream without `from` had had no event when an order gave up its first height. It stayed open, left out a blob below the old height, and gave a later one.

**Cause.** Before its first event a stream knew only the height at which it had begun, and no block.

**Fix.** It is anchored to the latest block when it begins, and ends with `stale` if that is given up. See [A stream is anchored](../anchored-streams.md).
