# Fewer copies for the followers

## The problem

At its limit among 520 nodes, a validator sent 1.86 bytes for each of the chain's, of which shards need about 1.08. Followers got 1.02 and sent 0.80. So a region's 24 validators sent some 18 copies to its 80 followers.
The least is one copy, or 0.04 a validator. The aim was 0.2. [pulling.md](pulling.md) has the design, which had been tuned on regions of three validators and ten followers.

`BenchmarkSeeding` in the simulator plays one region of the real size, on gigabit links. Its validators have links to spare, so the chain carries any load, and one follower takes two thirds of the posts. It counts the copies by their cause.
It runs for only 3 s, which begin with a small backlog, so its lags differ much from run to run. Each row below is one run.

At 60 MB/s it showed 22.1 copies: **19.3 first showings,** 2.8 second showings, and none for starved followers or sync.
The validators' turns were spread over two waits, whatever their number, so among 24 they were 10 ms apart. A slice needs several hops and a report to be seen at two of a validator's ten followers. And a block's slices come all at once, so its last row waits 0.3 s behind the others.

## Turns

| At 75 MB/s offered, 24 and 80 | Copies | A validator's | Lag in ms: median, 90%, 99% | Saved, MB/s |
|---|---|---|---|---|
| Before | 12.4 | 0.52 | 6, 114, 160 | 81 |
| Two show at once. Turns are 76 ms apart, and after the second each step has twice as many | 5.6 | 0.24 | 44, 151, 225 | 75 |
| Also, each wait begins anew while earlier slices spread | 2.3 | 0.10 | 47, 228, 309 | 77 |
| The same, but the first three turns go by the clock alone. **Kept** | 3.4 | 0.14 | 186, 381, 521 | 90 |

The first run had followers' cores 2.7 times as slow as these, hence its 22 copies. With those, the third row gave 2.6 copies, and lags of 138, 426 and 556 ms where there had been 134, 446 and 648.
The kept row gave 3.0 copies and a p99 lag of 11 ms at 30 MB/s, and 3.6 copies at 60 with a fifth of the followers stopped for a third of the time.

The third row failed in a small region, where a validator's own uplink is often what holds a slice up. The others then waited for as long as it trickled, and the healthy p99 rose from 122 to 286 ms. With the last row, regions of up to three validators seed as they did, about 0.6 each.

**Near the limit, fewer copies cost lag.** The validators' extra copies had been extra sources. A block of 33 MB takes a follower's link for 0.29 s, and its rows are named only when its height opens.

| Weighed, and not built | Why not |
|---|---|
| Followers ask for a missing slice, and validators keep no timers | When a first copy is lost all 80 ask together, so they need the same lottery. It would also change chains with small blocks |
| Pass on the next height's stream, so that followers begin earlier | A proposer signs it only after the parent's commit. Rows that are dealt ahead are named only by their shards' labels, which followers would have to learn |
| Slices of 512 KiB | Half the requests, but twice the wait for each that a liar holds |
| Slices at half the share of shards on the uplink | Tried, and taken back: a follower beside three that beg fell behind |

Over real sockets, with 24 validators and 60 followers on one machine and no distance, a validator sent 1.53, 1.43 and 1.49 before, and 1.39, 1.40 and 1.39 after. Followers sent 0.95 of the 1.03 that they got, and then 0.99. Blocks were small there, 30 a second. The first run before had a slow spell.

```
TMPDIR=/dev/shm barge bench --traffic harbor --signed --validators 24 --followers 60 --block-interval 500ms --duration 10s --warmup 3s --drain 5s --overload --load 10 --retention 20s
```

## Among 520 nodes

One run each, at 60 MB/s. The later build has the turns above, and the other changes for capacity.

| | Saved, MB/s | A validator sends | Median follower behind the validators | Last tenth's p90 lag |
|---|---|---|---|---|
| Before | 50.6 | 1.68 | 0.15 s | 1.8 s |
| `3c812218` | 57.0 | 1.37 | 0.53 s | 6.3 s |

The followers' machines were 73% busy, half of it the emulated network, and 2.2 threads waited for each follower. That run led to the next three sections.

## The large rollup's follower

It uploads two thirds of the chain. In the simulator it also sent 0.2 to 0.45 copies as slices.

| Step | Slices sent, in copies |
|---|---|
| It names a slice to its neighbours only 250 ms later, if they still lack it | 0.00 at 30 MB/s, and 0.1 to 0.3 at 60. Among 520 nodes 42 MB/s, since its neighbours were later than that |
| It names none, and leaves sync by rows to others | 0.00. But a follower whose only way to the chain led through it stopped |
| It serves those whose gateway or upstream it is, and tells its own gateways to seed to others. **Kept** | |

It also takes a slice from its own pool once it has the row's table, so it downloads 0.4 to 0.6 of the chain in place of all. Both apply from 4 MiB/s of its clients' posts.

## Round trips and messages

A follower asked each neighbour for one slice at a time until it was two heights behind. On busy machines that did not carry the load, so the median follower stayed about a height behind. It now asks for four once it lacks 16 slices.
In the simulator, among 13 and 40, two at a time lowered the p99 lag from 245 to 171 ms.

That and the uploader's second row were timed together over real TCP, with 10 validators and 25 followers at a quarter of 52 MB/s. The median follower was 0.29, 0.18 and 0.10 s behind the validators before, and 0.26, 0.08 and 0.19 after, so no gain showed. Nine tenths had the block 1.2, 1.0 and 1.1 s after the seal before, and **2.1, 1.2 and 1.9 after.**
The likely cause is that in a region of five followers a fifth of the first showings went to the uploader, and no further. Hence its last row, which was not timed.

With that backlog it also gathers its claims for 10 ms. With 8 ms and no condition, a follower in the simulator got 4.4 messages a slice in place of 6.5, and was no later.

In a profile from those machines, the swarm was 13% of a follower's own time, and choosing requests 5%. Reading, decrypting and hashing took a third, and the store a sixth.

## Followers that are slow themselves

Eight followers with cores too slow for the load seemed starved, and took 3.4 copies beside the region's 3.6. A starved follower now leaves a gateway what a prompt neighbour claims, unless the gateway is twice as quick. Four such followers among 40 then took 0.4.
Sync by rows weighs a validator's time four times. That was not measured by itself.

## Neighbours that all trickle

`TestAFollowerWhoseNeighboursAllTrickleKeepsUp` had been 1.6 s behind, of 4 allowed. With quicker heights and busier uplinks it came to 9 to 13 s. All ten followers are then starved, and three validators carry only 6.6 copies. They all ask for the same oldest slices, so they have little to trade.
These are the seconds behind, on four seeds.

| Step | Seconds |
|---|---|
| Nothing | 9.1, 12.8, 3.4, 12.7 |
| Starved followers leave decided rows to a quicker gateway | 12.5, 2.3, 5.9, 12.3 |
| Spare slices get an equal share within their session | 10.7, 12.9, 6.4, 12.1 |
| With that, they ask gateways for rows drawn by lot | 5.9, 8.1, 4.5, 10.2 |
| Or starvation goes on without a break while neighbours are late | 12.4, 12.4, 13.1, 10.0 |
| Or **hedging:** if most neighbours are slow and a gateway is not, each gets four requests, and a slice is asked of another after 0.1 s | 1.9, 12.6, 3.6, 2.5 |
| Hedging lasts 5 s | 3.0, 2.9, 3.3, 2.8 |
| That, and starved a height sooner | 8.3, 12.4, 7.0, 11.9 |
| That, and starved a height later | 4.8, 5.5, 7.4, 6.3 |
| That, and a slice that waits at a gateway is asked of neighbours too | 1.4, 11.0, 1.8, 2.3 |
| Hedging for 5 s, from answers of 250 ms in place of 57, so that followers on busy machines do not. Spare slices as they were | 3.4, 12.9, 2.1, 3.6 |
| Every neighbour that claims a slice is asked at once, eight requests each, and gateways for rows drawn by lot. **Kept** | 1.1, 10.8, 9.9, 2.8 |

On four more seeds the last two rows gave 5.9, 3.0, 3.3 and 11.6, and 2.6, 2.3, 1.9 and 2.7. So on two seeds of eight the region still tips into queueing at its gateways, and stays 1.4 s behind.
All this is only for chains with large blocks. On others it made 41 nodes that share one core miss a limit.
The wrong guess, through half of that table, was that the gateways should do more. Whatever a follower may do, the nine others do too.

A gateway's few seeds also used to count as progress, so a follower with no honest neighbour was starved only when it was three heights behind. They no longer do. Beside nine that beg, its p99 lag fell from 556 to 332 ms.

## What is left

- Followers whose machines lose half their time fall behind at 60 MB/s, by up to 25 s in 45. Their clients are served from the certified head.
- A region whose followers all lag still draws on its validators, by about 0.3 each at 75 MB/s in that run. The changes since have not been run at that size.
- A lagging follower refuses posts while a charter or registry is pending, until its tip has passed the change.
