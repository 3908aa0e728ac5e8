# A flood at a follower holds up posts within their shares

- **Bug:** 10802
- **State:** fixed
- **Found by:** a model that tested the limits of the data path
- **Tests:** `TestAFloodAtFollowersHoldsUpNoPostWithinItsShare`, `TestAFollowerSendsAGatewayLittleMoreThanItHasRead`

**How it showed.** With `--max-blobs 256 --block-bytes 768KiB`, 6,000 clients began to post 100 bytes each to the commons at 12 followers. Of a registered rollup's 25 posts there, 3 to 5 were passed over by more than three blocks, one by 24, and the longest waited 15 s. It did not show with default blocks.

**Cause.** Each follower hands its gateways four blocks' worth of posts, here 1,024, at about 180 µs each. All followers together get 8 ms a second (`followersSurplus`), which does not grow with `max_blobs`. The rest is refunded only when a post is committed, so the gateways read the follower slowly. The rollup's post joins the same lane behind the flood, where the order of shares no longer applies. With that surplus a hundred times as large, the test passes.

**Fix.** On a chain with 256 slots or more, some posts ask the gateway to say when it has read them, and the follower keeps the unread ones few (`posts/unread.go`). The flood then waits in the pool, where the order of shares applies.

- A few may always be unread: six on this chain, and about 500 on Harbor's. `budget.PromptPosts` derives that from the surplus.
- To those comes what the gateway has read in the last 0.2 s, but no more than as many again and half of the slots that a block has lately given this follower.
- A post within its share need not wait for an answer. A gateway that says nothing gets one more post a second, since a message can be lost.

| Eight runs of the test with other timings, or four before | Posts of 15 that were passed over | The longest wait |
|---|---|---|
| Before | 5 to 8 | 10 to 14 s |
| 16 unread, and what was read in 0.3 s (four runs) | 3 in one run | 3.8 to 8.6 s |
| Six, and 0.2 s | 1 in one run | 2.6 to 6.8 s |
| And bounded by the slots | None | 2.7 to 5.2 s |

**Wrong guess.** That what a gateway has just read shows what it will read. It reads 200 posts at once from its savings, and then 44 a second from all followers together.

**Cost.** Two fields on the wire, and an answer for every third post on this chain. A burst of tiny posts through one follower whose gateways are all far takes a block or two to reach its full rate. The gateways still read a flooded follower slowly, but it has only a few posts waiting there. A lying gateway can have itself sent fewer posts, which gains it no more than to drop them.
