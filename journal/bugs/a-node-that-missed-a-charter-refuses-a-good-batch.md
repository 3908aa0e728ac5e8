# A node that missed a charter refuses a good batch

- **Bug:** 2803
- **State:** fixed
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestANodeThatMissedACharterDoesNotRefuseABatchForGood`

**How it showed.** A charter raises `max_blobs` while a follower is down. Before it has caught up, a batch that validators take gets 413 there, which tells the client not to try again.

**Cause.** `readBatch` judges by the charter that the node has, and does not ask whether the node is current. By reading, so do the limit on the body and the check of a signed batch.

**Fix.** Every 413 for a batch passes one place, which first confirms that the charter that judged it is in force. That covers the length of the body, the count, the bytes, a token's share and a signed batch.

**Cost.** The refusal takes a round trip to the validators, and is a 503 in an outage.
