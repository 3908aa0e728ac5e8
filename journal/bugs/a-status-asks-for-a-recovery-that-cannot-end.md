# A status asks for a recovery that cannot end

- **Bug:** 7325
- **State:** fixed
- **Found by:** a model that wrote the test of bug 7000
- **Tests:** `TestAStatusAsksForNoRecoveryThatCannotEnd`, `TestOnlyAnOrderGivesUpADecidedBlockWhoseBlobsAreLost`

**How it shows.** A quorum has precommitted a block, and all validators lose its blobs before any has committed it. Their statuses ask for `barge recover`, which does not end the stall. Neither does a restart.

**Cause.** After the restart they send their recorded precommits again, and those form a commit. So the block is decided, and nobody can store it. A recovery first catches up with the highest commit that anybody shows (`hasHeardEnough`), and so never ends. That wait is right, since another block at that height would be a second commit. The status is wrong: it looks at the lock's blobs, and not at whether the block is decided.

| Precommits, of four | A commit is sent | What ends the stall |
|---|---|---|
| 1 | no | there is none |
| 2 | no | `barge recover` (bug 7000) |
| 3 or 4 | yes | an order that keeps the last stored block |

This was seen in the mesh test alone, where each store is at the last block, and the order is unsigned. On real processes that returned with an empty `data/`, `barge recover` ended nine stalls of nine, even with all four locked. We did not trace why no commit formed there. Copies of `data/` from just after the last block caused no stall, probably since they had the blobs already.

**The way out** is to [give the block up](../../docs/recovery.md#giving-up-blocks). The manual says so, and so does the error with which `barge recover` ends.

**Fix.** In a stall with a decision whose blobs are missing, the status names the block and the order, and no recovery.

**Cost.** None. `barge recover` still waits for the block until its time is up, since a peer may bring it, and then names the order too.
