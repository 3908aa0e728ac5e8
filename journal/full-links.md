# Where a full link's bytes and time go

**The problem.** Saturated with full blobs, the chain carried about a third of a link, as it had before rows. A validator received two to three bytes for each.

## The trace

Every frame, event and dropped segment of `barge bench --saturate` was logged, with 20 validators and 5 followers on emulated links of 100 Mbit/s, and `TestSaturatedLinksCarryFewCopies` does the like in the simulator.
The traced runs were single, and on crowded cores. They show causes, and no rates.

| Bytes received for each | At first | Cause |
|---|---|---|
| Shards | 1.56 | Two fifths of the bytes went in rows under 1 MiB, at 1.8 copies, since a proposer deals posts as they arrive. Slow sessions still sent shards 10 s after their commit |
| Posts | 0.79 | Followers uploaded 16 copies of each committed blob: to three standbys, again to each new one, and again with each new signature |
| Stripes and pieces | 0.23 | Stripes were sent under a backlog, and rows were pulled while they were on their way |
| Fetched blobs | 0.11 | Twice what was needed |

- **Nearly every downlink overflowed in most half seconds.** Relays alone fill 94% of it while two proposers deal. A follower's upload or a proposer's fetch comes on top. A far connection then needs seconds to get its window back, and a thin row needs nearly all of them.
- **Pacing was mostly off** ([bug 842](bugs/the-gauge-took-slow-links-for-gigabits.md)).
- **Heights went in pairs,** of about 2.7 and 0.3 s. Both proposers dealt together, and then the links idled for 0.7 s.
- **A proposer lost one round in six** in some runs, because its own fetch made it the last to get the parent. That wasted the block that it had dealt.
- **Followers lagged by seconds.** Their rows had one session's part of a dealing validator's uplink, and a root then dismissed that feeder.

## What each change gained

Simulated, one run of 10 s each. The simulator has slow start, and no classes of bulk.

| Each adds to the last | Blobs a second | Received: all; as shards |
|---|---|---|
| The dial | 21.9 | 3.06; 2.18 |
| [Sparing and borrowing](borrowing.md), with fixed relays | 29.2 | 2.52; 1.54 |
| Relays take turns, and shards of committed heights are dropped | 28.1 | 2.50; 1.51 |
| Followers hand over less, and no stripes under a backlog | 36.3 | 2.04; 1.38 |
| The proposer has 1 MiB of requests under way | 38.1 | 1.83; 1.31 |
| Nothing is asked for while the downlink is full | 43.4 | 1.65; 1.26 |

| Tried, and left out | Blobs a second |
|---|---|
| Rows of a 32nd of the capacity | 38.2 against 38.1 |
| No session gets over 30% of a link; 20% | 31.7; 30.3, against 43.4. Half as many drops, but followers starved |
| Router queues of 5 s, to see what drops cost | 33.3 against 43.4. Votes waited, and rounds were lost |

Three later changes were simulated together, with two seeds: the older height's shards go first, a proposer keeps its round while its shards arrive, and a standby may be two blocks late.
They gave 38 and 30 blobs a second against 25 and 40, and no lost round against five. **With six of the 20 validators dead the rate is higher,** at 43 either way, probably since a proposer then sends one copy in place of 1.46.

Measured on one quiet machine with 32 cores, by the commands of [BENCHMARKS.md](../BENCHMARKS.md), both networks at once and the builds in turn. Both builds have the followers' smaller uploads.

| | Blobs a second | Received for each byte | A validator's ns a byte |
|---|---|---|---|
| 1 Gbit/s, the dial (`667c137e`) | 295, 365, 394 | 2.20, 1.97, 1.93 | 19.6, 13.4, 13.0 |
| With all of the above, and the older height first | 281, 381, 397 | 1.94, 1.72, 1.65 | 15.7, 11.8, 11.4 |
| 100 Mbit/s, the dial | 32, 33, 35 | 2.05, 2.35, 2.12 | |
| With all of the above | 33, 20, 41 | 1.78, 3.60, 1.62 | |

**So a seventh fewer bytes gave no higher rate,** and one run collapsed, with four lost rounds. We think that a validator which had fallen behind took the next height's shards for its own, and so did not ask for those that had been dropped.
It now asks as soon as the block is decided.

The last comparison ran three networks at once. `e43e02ed` also has the changes to posts and to the CPU of the same days, so this is no gain of spreading alone.

| Blobs a second (received for each byte) | `7d367a10` | `e43e02ed` | Target |
|---|---|---|---|
| 1 Gbit/s | 249, 319, 297 (2.66, 2.23, 2.32) | 369, 416, 399 (1.66, 1.60, 1.67) | 600, missed |
| 100 Mbit/s | 33, 31, 33 (2.08, 2.12, 2.35) | 33, 41, 38 (1.79, 1.56, 1.74) | 60, missed |
| The same with `--kill-validators 6 --kill-at 1s` | 14, 19, 10 (3.57, 2.93, 6.25) | 24, 18, 24 (2.13, 3.00, 2.79) | 43, missed |

The last row includes the failover, in which the newer build lost 5, 6 and 3 rounds, and the older 2, 1 and 2. Why is not known. The simulator, which gave 43, killed the validators before the load began.

## Followers sent their backlogs again and again

Counting each post's frames showed three causes. Each new signature brought the bytes again. A chain that is slow looks stalled, so followers changed gateways, and each new one got the whole backlog. And each block changes which posts are foremost, so the limit on those bounded little.

`TestSaturatedLinksCarryFewCopies` with `-full-seconds 30` and seeds 1 to 4: ten simulated validators at 50 Mbit/s, and signatures that last 10 s. Three copies of each post would be 0.3.

| Each adds to the last | Blobs a second | Posts' bytes received for each |
|---|---|---|
| Before | 12.7, 8.7, 9.0, 12.0 | 1.26, 2.08, 1.87, 1.36 |
| A new signature goes without the bytes. A gateway that lacks them refuses, and gets them | 15.6, 9.5, 10.5, 10.2 | 0.48, 1.39, 1.20, 1.09 |
| Of a backlog over 6 MiB, a fourth gateway gets six blobs at a time | 15.9, 14.2, 13.4, 16.5 | 0.51 and 0.38 on the last two |
| The limit counts all that has left, and begins at 3 MiB on a slow network | 15.4, 15.4, 15.0, 14.6 | 0.44, 0.52, 0.50, 0.49 |
| It follows the mean that blocks take, and not the peak. Left out | 12.0, 13.1, 13.3, 13.8 | 0.58, 0.52, 0.54, 0.48 |

The fourth row gains no rate, but steadies the first seconds. On 32 cores, in turn, with several networks at once and 14 s a run:

| Blobs a second | `b930fe78` | `f7519648` | With the first four rows |
|---|---|---|---|
| 1 Gbit/s | 178, 238, 219 | 240, 344, 381 | 312, 363, 382 |
| Five of 16 validators die | 80, 172, 184 | 86, 230, 92 | 364, 81, 338 |
| 100 Mbit/s | 31, 24, 29 | 36, 38, 35 | 40, 45, 43 |
| Six of 20 die | 10, 20, 15 | 20, 13, 20 | 31, 9, 15 |

**It is commit `d1bd2fae`, and was taken out again.** The test passes with it on nine of the seeds 1 to 11, but not on its own, where a validator gets 1.62 copies as shards and 1.5 are allowed. So it does not end [bug 1063](bugs/posts-crowd-out-shards-on-slow-links.md).
A further limit on slow networks passed that seed and failed three others, so it was no fix, and was dropped.

## What is left

- **Nothing but TCP's losses limits what many senders put on one downlink.** That is the bottleneck. The next step is a rate for each session that the receiver sets. [A later entry](sharing-the-uplink.md#full-links-are-bound-by-uplinks) found that the uplinks bind first.
- A proposer's uplink carries 1.49 blocks of its own and, in a crew, two thirds of a block for followers, within two heights. With 0.8 s for hops and votes, that allows about 64 blobs a second at 100 Mbit/s. So 60 also needs a third dealer, or a crew that spares its dealer.
- The gauge cannot work behind a queue that serves connections in turn, since its marks pass the other sessions' bytes. It then finds any link fast, and the node stops pacing.

## Room on the links lost

Bulk was paced to 84% of the uplink in the long run, and posts to 60%, while bursts still left at full speed. On four crowded cores a cruder form of that had taken the rate with six validators dead from under 13 blobs a second to about 30, in two runs.
On 32 cores it gave 35, 33 and 35 at 100 Mbit/s, against 40, 45 and 43 without it. With six dead it gave 22, 22 and 9, against 31, 9 and 15. It is commit `e42d9592`, and was left out.

## 8 MiB on a rested chain

We started `barge devnet --wan --pace eager --validators 20 --followers 5`, let it rest for 18 s, and sent 8 MiB with `curl` to `/v1/namespaces/demo/payloads` at `f000`. The saturated networks of 100 Mbit/s ran beside it.
`f7519648` took 5.87, 5.12 and 5.23 s, and `b930fe78` in turn with it 5.06, 5.72 and 4.86. The target is 4.5. The 65 blobs need 11 heights, one after another.
