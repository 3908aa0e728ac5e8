# What grows with the square of the backlog?

2027-01-05

## The problem

With six blobs a block a pool holds a few dozen posts, and it was simplest to go through them all whenever one came. At 240 it holds thousands.
We profiled [real machines](volume.md#240-blobs-a-block), and one machine with blobs of a few KiB, where only the number of posts counts.

| What | Cost | Now |
|---|---|---|
| Each waiting offer was compared with each blob of the block | An eighth of a validator's deciding, saturated. A plan over 4,320 offers took 15.7 ms | A set: 3.5 ms (`c0542b3`, `BenchmarkPlan`) |
| Each named blob was compared with each signed post before the seal | Found by reading | An index, in the same commit |
| Each new post had the pool sorted, to be offered or handed over | 52 ms a block at twice the chain's rate, and growing | After a sort the pool rests 25 µs for each blob beyond 64 (`3ebd3a0`) |
| Each new post had the pool counted, for room | 17 ms a block there | Counts by namespace and author, in the same commit |
| A seal's posts were verified one by one, each with its ticket | 10 ms between seal and prevote | One batch, and each ticket once: 7 ms (`e8e65f4`) |
| A proposer took honest posts for copied ones, and asked four origins | Up to twice a block's blobs were fetched | At most 36 blobs of such requests at a time (`a484f06`) |

The last is a loop. A follower whose posts are passed over tries another standby, so they get a fourth origin, which is also the mark of a liar that has copied an offer.
The copies then delay the block, and more posts are passed over. Without a long backlog the limit changed nothing: 247 blobs a second with it, and 244 without.

Resting keeps the sort, which is the one statement of the order, and costs a post 50 ms when 2,000 wait before it. A heap would have to be rebuilt with each block, since the order depends on the shares' tokens.

## Before and after

`barge bench --validators 15 --followers 15 --wan --mbit 2000 --max-blobs 240 --retention 30s --rate 480 --signed --duration 28s --seed 1`, with the size of blobs in package `traffic` cut to 4 KiB.
All 30 nodes shared five cores of a busy machine, so this shows what a shortage of CPU does, and is no timing. One run each.

| | Before `a484f06` and `3ebd3a0` | After |
|---|---|---|
| Blobs a second | 162 | 235 |
| Blocks a second; rounds lost | 0.68; 1 | 0.98; 0 |
| A validator's CPU, ms a block | 271 | 173 |

## Left as they are

- **Feeding followers looks at the whole block for each arrival,** about 11 ms a block. A block has 255 blobs at most, so that cannot grow. A node without children now skips it.
- **The status adds up the bytes of all shards** after each step, about 14 ms a block. It is bounded in the same way.
- **A post is found in its pool, and an offer among its origin's, by a scan of their ids.** Each took under 1% of a validator's CPU.
