# A large batch is never saved after late blocks

- **Bug:** 2305
- **State:** fixed
- **Found by:** a model that tested rows and shares
- **Tests:** `TestALargeBatchIsSavedAfterSomeLateBlocks`

**How it shows.** On a chain with blocks of 64 MiB, the validators are paused for 2.3 s after each of 18 blocks. The chain is then healthy and idle, but a batch of 60 MiB gets 504 at every node.

**Cause.** Late blocks halve the capacity, and only large ones raise it. Rows shrink with it to 768 KiB, but a block may have only 64. So every proposer drops the batch.

**Fix.** Rows are never cut smaller than the posts' bytes divided by the rows that the turn has left, plus one blob.

**Cost.** None for other posts. Such a batch travels in rows of up to 2 MiB, as on a healthy network.
