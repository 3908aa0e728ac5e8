# A flood at a follower holds up posts within their shares

- **Bug:** 10802
- **State:** open
- **Found by:** a model that tested the limits of the data path
- **Tests:** `TestAFloodAtFollowersHoldsUpNoPostWithinItsShare`

**How it showed.** With `--max-blobs 256 --block-bytes 768KiB`, 6,000 clients began to post 100 bytes each to the commons at 12 followers. Of a registered rollup's 25 posts there, 3 to 5 were passed over by more than three blocks, one by 24, and the longest waited 15 s. It did not show with default blocks.

**Cause.** Each follower hands its gateways four blocks' worth of posts, here 1,024, at about 180 µs each. All followers together get 8 ms a second (`followersSurplus`), which does not grow with `max_blobs`. The rest is refunded only when a post is committed, so the gateways read the follower slowly. The rollup's post joins the same lane behind the flood, where the order of shares no longer applies. With that surplus a hundred times as large, the test passes.

**What a fix needs.** A follower must hand over no more than its gateway will read promptly, counted in posts as well as bytes, as validators' offers are since [10801](validators-throttled-each-other-under-a-backlog.md). A larger surplus would let liars use more of a core. To let a post overtake in the outbox is not enough, since the flood also waits in the kernel's buffers.
