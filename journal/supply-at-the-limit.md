# Why blocks did not fill while posts waited

2027-01-10

## The problem

At 60 MB/s one rollup sends 40 MB/s of pieces through one follower. Among 520 nodes, blocks held 26 MB of a turn's 33 while its payloads backed up without end.

The roofline is the follower's link: 114 MB/s, if each piece leaves once. Each of its three gateways then passes on 13 MB/s, beside about 84 as a relay. A turn is filled if its gifts come early enough for sessions to another region, which need two or three round trips for a megabyte.

We traced each piece and batch in `BenchmarkCapacity`: its uploads, the turns that it was given to, and what became of each gift.

| Seen, at 60 MB/s | Cause |
|---|---|
| A piece was uploaded 2.6 times, given 2.7 times and fetched 1.3 times | After four blocks in line at its gateway, one poor block sent it to both other gateways |
| A turn was given 10 to 20 MB, and took 3 to 5 (a quarter of the size) | Gifts went to the last known turn until the current height ended, 0.4 to 0.8 s before that turn's seal |
| With detours, a ninth of the pieces came late, and the copies returned | A late piece halved its gateway's allowance, was overtaken, and was copied. The copies made more pieces late |
| A tenth of the seals waited 0.25 s | Between half a turn and a full one nothing counted as a backlog, so proposers lingered for gifts |
| On slow links a proposer dealt a turn and sealed an empty block | Its posts' signatures had ended meanwhile |

**The charter was a limit too.** The pace counts weight, and a small post weighs 16 KiB. Harbor's mix at 60 MB/s weighs 68.0 MB/s, and 64 MiB a second are 67.1. So the runs below have a shorter interval.

## What each change gained

The first runs are simulated, at a quarter of the bytes and links, for 12 s. MB/s are scaled to the full size, and waits are the worst p99 of three windows, in seconds. With so few posts that is about the longest wait.
**A quarter's blocks are too small for the profile of a gigabit chain,** so its proposers' windows were set to a quarter of the full size's by a patch. Other work landed between the tables, so compare only within one.

15 validators, which have no detours, and one seed:

| | MB/s | Small | Batch | Payload | Uploads |
|---|---|---|---|---|---|
| Dealing ahead alone | 46.9 | 1.66 | 3.64 | 7.26 | 2.55 |
| A line at a gateway is no withholding. This first form also gave an overtaken piece four blocks | 56.0 | 1.36 | 4.28 | 5.65 | 1.70 |
| And gifts go to the next likely turn, once the last known one is 0.68 s from its seal | 59.0 | 1.31 | 3.72 | 5.73 | 1.59 |

25 validators, whose sessions are as loaded as those of 120, and one seed:

| | MB/s | Small | Batch | Payload | Uploads |
|---|---|---|---|---|---|
| Dealing ahead alone | 49.3 | 2.34 | 3.60 | 7.12 | 2.87 |
| Both of the above (`227b7486`, `f740227f`) | 48.9 | 2.12 | 3.75 | 6.41 | 2.40 |
| And all pieces a height further ahead, and an allowance that falls by half of what was late | 54.2 | 1.41 | 5.27 | 5.64 | 1.78 |
| That with no copies of overtaken pieces, as a bound | 60.3 | 1.08 | 3.13 | 5.50 | 1.00 |
| Copies again. The first tenth of a turn still goes at short notice, and a proposer's window is doubled | 62.1 | 1.10 | 3.52 | 3.74 | 1.14 |
| And overtaken pieces go to the nearest turn (`7c92149a`) | 61.0 | 1.04 | 2.65 | 3.17 | 1.07 |
| That with the old window | 59.0 | 1.11 | 3.50 | 3.92 | 1.20 |

`7c92149a` then gave 58.3 to 64.2 MB/s on three seeds, with payloads at 3.0 to 4.7 s. At 30 MB/s the three waits were 1.01, 1.47 and 1.66 s, and before these changes 1.02, 1.50 and 2.03.

**Giving ahead from half a turn on** (the first form of `05623f3f`) took the batches from 3.51 and 3.14 s to 2.52 and 2.27, and the small posts from 1.11 and 1.06 to 1.02 and 1.01. Payloads went from 3.01 and 4.68 to 3.97 and 3.25.

**Fetching nothing whose signature will end** (`ca7c5109`) took `TestSaturatedLinksCarryFewCopies` from 20.4 to 22.5 blobs a second, in the mean of 11 seeds. The most copies as shards fell from 1.90 to 1.37.

**Over real TCP,** `d7106a38` ran in turn with itself less these five commits, three times each, on one quiet machine with 32 cores. The changes were not timed one by one there, and the proposers had a quarter's own small window.

```sh
barge bench --tcp --traffic=harbor --signed --validators=15 --followers=5 --mbit=250 --largest-payload=4 --max-blobs=1024 \
  --block-bytes=16MiB --block-interval=500ms --duration=16s --warmup=4s --drain=10s --overload --load=15
```

| | MB/s of 15 | Small, p99 | Batch, longest | Payload, longest | A validator receives |
|---|---|---|---|---|---|
| Without | 11.1, 12.4, 11.5 | 1.76, 1.60, 1.47 | 4.07, 4.56, 3.99 | two unsaved, 8.47, 9.82 | 1.57, 1.52, 1.54 |
| With | 14.9, 14.7, 15.0 | 1.17, 1.25, 1.08 | 2.60, 4.23, 2.52 | 3.71, 5.30, 5.22 | 1.36, 1.36, 1.33 |

Among 520 nodes, with the first three commits and that day's other changes, blocks at 75 MB/s held 29 to 31 MB in most heights, which is all that a turn fetches ahead. A piece reached 1.2 to 1.4 gateways, and was fetched 1.06 to 1.08 times.

## Options that lost

These were switches in a test build, and were not committed.

| Option | Why not |
|---|---|
| Four blocks' grace for an overtaken piece, or no copies at all | A lying gateway could then delay a piece for longer than the promised four blocks. Once misses were rare it gained nothing |
| All that was declined goes to the nearest turn too | In a deep backlog that is most of a gateway's posts, and up to a third of them came late. Now a fifth of a turn does |
| The later turn at any load | At 30 MB/s small posts gained 0.03 s in the mean, and payloads lost 0.40 |
| Batches are given ahead from half a turn on, like pieces | Their mean rose from 1.41 s to 1.49 and 1.59 |
| A seal waits for a post of which a part has come | On one seed payloads' p99 fell from 2.22 to 1.59 s, and small posts' rose from 1.02 to 1.04. That is too little evidence against the number that matters |
| Follower's window of 70% where heights are slow | 23.0 blobs a second against 22.5, which is within the noise |

Where heights take over a second, gifts and the allowance are as before. The new rules there gave 19.2 blobs a second against 20.1.

## Wrong guesses

- That one gateway carried the whole rollup. All three had a third.
- That the follower's window bound it. At full size a piece took 0.55 s to reach a gateway because the follower's uplink was full, with slices for its neighbours and with copies.
- That 15 validators would show the answer. Without detours the second change seemed to be enough.

## What is left

- **At 75 MB/s the turn is the limit.** It fetches 29 MB ahead, and a height takes 0.42 s in the simulator and 0.49 among 520 nodes. The simulator saves 67 to 70 MB/s, and batches that find their turn full wait 4 to 5 s.
- **A deep backlog still makes copies.** The three gateways' lines drift apart by more than the one block that the promise allows. After a 12 s outage a piece was uploaded 2.8 times, and 1.4 with no copies of overtaken pieces. The drain was about as fast either way, since the follower had left the outage with two near gateways.
- **A first gift over cold sessions** takes 0.67 s for half a megabyte, and misses its turn. `TestGiftsWithoutBytesOnlyDelayPieces` is over its 2 s at 5 of 12 values of `-shift`. In the four that we traced, the first try went to a liar's turn.
