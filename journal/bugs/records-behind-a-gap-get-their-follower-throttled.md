# Records behind a gap get their follower throttled

- **Bug:** 10509
- **State:** open
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestRecordsBehindAGapHoldUpNoOtherRollup`

**How it showed.** With `--max-blobs 256 --block-bytes 768KiB`, 700 records waited behind a gap at a follower, and each was posted again a second after its 504. On an empty chain, 6 to 17 of about 64 posts of another rollup were passed over by more than three blocks, with waits of up to 17 s. It did not show with 200 records. In the simulator 700 cost a post three blocks at most, and 1,024, the Go appender's window, cost it eight.

**Cause.** Each repeat resets the pool's `stuckBlocks`, so the follower hands the record over again. Only committed posts are refunded, so its gateways read it slowly, as in [10802](a-flood-at-a-follower-holds-up-posts-within-their-shares.md).

**What a fix needs.** Once a namespace has been told of a gap, the follower should send none of its later records on until the position moves. The trap is that the missing record may come through another node.
