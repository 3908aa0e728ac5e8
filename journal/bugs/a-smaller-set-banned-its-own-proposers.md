# After a change in their number, validators banned each other for a full block

- **Bug:** 2201
- **State:** fixed
- **Found by:** a model that tested the peer network
- **Tests:** `TestTheLimitsOnFramesCoverEachCharterOfAChainThatGrowsOrShrinks`, `TestFullBlocksPassWhileTheValidatorsHalveOrDouble`

**How it showed.** A chain went from eight validators to four, or had announced the reverse. At the next full block, each proposer in turn was banned for a "malformed shard frame", and the batch was never saved.

**Cause.** The limit on a shard was the largest row of any charter, divided by a third of the most validators of any charter. But it is the fewest validators that have the largest shards.
The simulator passed messages through the codec, and not through the limits on their sizes.

**Fix.** The largest fragment is worked out for each charter, and the largest of those is the limit. The credit for a relay's pieces goes by the charter in force. The simulator now fails a run in which an honest node sends a frame over its limit.

**Elsewhere.** No other limit on frames, outboxes or memory falls as a charter's figure grows, and the first test checks that for every kind of frame. Budgets, the pool and the queue go by the charter in force alone.

**Cost.** None. A node of 1.0.0 still has the old limit, so upgrade all nodes before such a change.
