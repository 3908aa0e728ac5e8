# A node that missed a charter refuses a good batch

- **Bug:** 2803
- **State:** open
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestANodeThatMissedACharterDoesNotRefuseABatchForGood`

**How it shows.** A charter raises `max_blobs` while a follower is down. Before it has caught up, a batch that validators take gets 413 there, which tells the client not to try again.

**Cause.** `readBatch` judges by the charter that the node has, and does not ask whether the node is current. By reading, so do the limit on the body and the check of a signed batch.

**Suggested fix, untried.** Before a refusal by a charter's limits, confirm that the node is current, or say 503.
