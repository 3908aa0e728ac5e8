# A batch from before a move cannot be stored again

- **Bug:** 7681
- **State:** fixed
- **Found by:** the fix of bug 7521
- **Tests:** `TestABatchFromBeforeAMoveCanBeStoredAgainAfterIt`, `TestABatchThatIsStoredAgainAfterAMoveHasItsBytesInALaterBlock`

**How it showed.** A batch is stored, and not published. The URL then gets a scope whose first height is above that block. The same bytes are refused for the rest of the retry window. Any other batch is stored.

**Cause.** A repeat gets its first block, which the new contract would skip.

**Fix.** If a batch's block is too early, the node or proxy posts it again as a payload of narrow pieces, even of one. Its mask depends on the first height, so no piece is a repeat, and every host makes the same. The contract already takes any mask and any number of pieces, by reading.

**Cost.** Such a batch is saved twice, and is in memory twice meanwhile.

**Rejected.** Adding a zero would change the batch, which the API promises not to do. A salted manifest over the old pieces would expire with those.
