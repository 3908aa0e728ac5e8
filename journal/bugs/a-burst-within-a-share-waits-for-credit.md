# A burst within a share waits for credit

- **Bug:** 13212
- **State:** open
- **Found by:** a model that attacked the fix of [13200](a-flood-at-many-followers-throttles-them.md)
- **Tests:** `TestAFollowerGetsCreditForAFullBucketOfTinyPostsInFiveBlocks`

**How it shows.** A steady chain has 4,096 slots, 768 KiB and blocks of 3 s, and a flood in the commons. A rollup posts 8,000 blobs of 100 bytes at four followers, all within its bucket. In three runs 488 to 2,206 were passed over by four or five honest blocks. At validators none was.

It is older than the credit: before, 3,328 were passed over by up to six blocks. But with blocks of 1 or 2 s the credit has made it worse, by one or two blocks in five of six pairs of runs with bursts of 1,800 or more.

**Cause,** by reading. The followers' surplus grows with `block_bytes`, and not with `max_blobs`. It pays for 44 tiny posts a second, so a burst grows only by the refund of 1.5 times what each block has taken.

**Not tried.** A surplus that grows with the slots would be the liars' too: 4,096 posts a second are most of a core. Credit for posts that the gateway itself finds within a share would not be, since a bucket bounds those. Until then, post such bursts at a validator.
