# Records behind a gap get their follower throttled

- **Bug:** 10509
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestRecordsBehindAGapHoldUpNoOtherRollup`

**How it showed.** With `--max-blobs 256 --block-bytes 768KiB`, 700 records waited behind a gap at a follower, and each was posted again a second after its 504. On an empty chain, 6 to 17 of about 64 posts of another rollup were passed over by more than three blocks, with waits of up to 17 s. It did not show with 200 records. In the simulator 700 cost a post three blocks at most, and 1,024, the Go appender's window, cost it eight.

**Cause.** Each repeat resets the pool's `stuckBlocks`, so the follower hands the record over again. Only committed posts are refunded, so its gateways read it slowly, as in [10802](a-flood-at-a-follower-holds-up-posts-within-their-shares.md).

**Fix.** That of 10802: a follower leaves only a few posts unread at a gateway, so the records wait in its pool, behind the other rollup's posts. In the test, 10 and 18 of 60 posts were passed over in two of four runs with other timings, and none in eight runs since.

**Not changed.** The records are still handed over again at each repeat. To hold them back would be wrong when the missing record comes through another node.
