# A batch from before a move cannot be stored again

- **Bug:** 7681
- **State:** open
- **Found by:** the fix of bug 7521
- **Tests:** `TestABatchFromBeforeAMoveCanBeStoredAgainAfterIt`

**How it shows.** A batch is stored, and not published. The URL then gets a scope whose first height is above that block. The same bytes are refused for the rest of the retry window. Any other batch is stored.

**Cause.** A repeat gets its first block, which the new contract would skip.

**Suggested fix, untried.** Commit a salted manifest over the same bytes. Nodes and proxies would each need a way to post one for a single piece. Adding a zero would change the batch, which the API promises not to do.
