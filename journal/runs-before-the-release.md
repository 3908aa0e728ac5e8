# Runs before the release

2027-01-08

These were the published figures at `9768bd4b`. [BENCHMARKS.md](../BENCHMARKS.md) has the current ones, and describes the machines.

## Harbor

30 MB/s of small posts, batches and payloads, among 16 validators and 10 followers, with 1 Gbit/s links, a RAM disk and a retention of 30 s. `b930fe78` [saves under a third of that](harbor-benchmark.md#before-rows).

```
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --warmup 3s --drain 3s --seed SEED [--signed] FLAGS
```

The first two windows have the flags `--duration 26s --burst small --burst-at 10s`, and the others `--duration 30s --burst double,spike --burst-at 1s`. The commons have seeds 1 to 3, and the shares 4 to 6.
`7aae1f08` ran the even seeds, and its parent the odd ones. The small posts' figure is a p99 of over 2,500. The other classes have under 1,000 posts, so theirs is the longest wait. Every post was saved.

| | Small | Batch | Payload |
|---|---|---|---|
| **Healthy: the limit** | 1 | 1.5 | 3 |
| All in the commons | **1.88**, 0.90, 0.96 | **2.00**, 1.02, 1.12 | 2.79, 1.22, 1.26 |
| With shares | 0.97, 0.94, 0.94 | 1.18, 1.03, 1.09 | 1.17, 1.29, 1.33 |
| **Three times the small posts: the limit** | 2 | 5 | 6 |
| All in the commons | 1.20, 1.07, 1.02 | 1.48, 1.26, 1.12 | 1.70, 1.78, 1.46 |
| With shares | 1.00, 0.99, 1.07 | 1.11, 1.10, 1.36 | 1.38, 1.49, 1.44 |
| **Twice the load for 10 s: the limit** | 2 | 5 | 6 |
| All in the commons | **2.10**, 1.52, 1.41 | 4.77, 2.82, 2.52 | **11.02**, 3.54, 2.39 |
| With shares | 1.37, 1.39, 1.42 | 2.76, 2.88, 3.51 | 2.20, 2.92, 3.63 |
| **3 s of load in 250 ms: the limit** | 2 | 5 | 6 |
| All in the commons | 1.57, 1.37, 1.71 | 2.51, 3.19, 3.18 | 4.94, 2.83, 3.08 |
| With shares | 1.68, 1.73, 1.57 | 2.53, 2.43, 2.96 | 3.39, 3.83, 3.13 |

**Two of the twelve runs missed,** and were not calm 5 s after their bursts either. Each was the first on a fresh machine, where a byte took a third to a half more CPU. The cause of that has not been traced.
The other ten were calm again, but for a small post that waited 1.006 s. A validator took 12 to 18 ns for a byte in those. In all twelve it took at most 702 MB, and a follower 446.

**While nodes fail.** `72aab6ba` and its parent ran these in the commons, with `--warmup 4s --drain 8s` and no burst. Every post was saved. Each figure is of the worst window of its kind in a run.

| Fault, and its flags | Limits | Small | Batch | Payload |
|---|---|---|---|---|
| A rolling restart: `--rolling 2s --clients --duration 22s` | 1.5, 2.5, 4 | 1.50, 1.48, 1.43 | 2.13, 1.94, 2.08 | 1.82, 1.66, 2.37 |
| The 6 s after five validators die: `--kill-validators 5 --kill-at 3s --duration 22s` | 2.5, 3, 6 | 0.98, 1.32, 1.77 | 1.23, 1.66, 1.68 | 1.70, 3.40, 3.16 |
| While they stay dead | 1.5, 2.5, 4 | 0.99, 0.98, 1.38 | 1.24, 1.03, 1.51 | 1.89, 1.79, 2.13 |
| The 6 s after a proposer freezes: `--proposer-fault freeze --fault-every 12s --duration 26s` | 2.5, 3, 6 | 1.37, 0.89, 1.74 | 1.14, 0.93, 1.98 | 2.78, 2.54, 3.35 |
| The 10 s after a region goes silent: `--cut tokyo --outage 12s --outage-at 3s --duration 32s` | 4, 5, 8 | 1.14, 2.09, 1.22 | 1.25, 2.23, 1.35 | 1.56, 6.56, 1.80 |

All are met, the rolling restart barely. The region was back at the tip 10.8, 10.9 and 14.3 s after its 12 s away.
In the healthy seconds before a fault, small posts missed their second in four of the twelve runs: 1.001 before a freeze, and 1.79, 1.19 and 1.34 in the two seconds before the rolling restart began with the large rollup's node.

**Overload misses its target,** which is 90% of the best rate. With `--load 58 --duration 18s --warmup 6s --drain 1s --scan 0` and no burst, `b051837f` saved 54.4 MB/s in one run, so the best is at least that.
With `--load 110` the commits and seeds above saved 39.1, 47.3 and 46.8 MB/s in the commons, and 45.3, 43.1 and 45.4 with shares. That is 72 to 87%. The median small post waited 1.2 to 1.6 s.
A validator took at most 883 MB, and a follower 919. [The journal](backlog.md#overload) has what was tried.

## Harbor among 120 validators

`7aae1f08`, with shares, among 120 validators and 20 followers on separate machines with four cores each. Links have 1 Gbit/s and an MTU of 60,000, which flatters TCP's start. The retention is 30 s.
These are jobs of [the scripts](../bench/machines/README.md): `a2` for 62 s with seeds 1 to 3, `a4entry` for 22 s and `a5` for 47 s. Each figure is of the worst window of its kind in a run. Every post was saved.

| Window | Limits | Small, p99 | Batch, longest | Payload, longest |
|---|---|---|---|---|
| Healthy | 1, 1.5, 3 | 0.91, 0.97, 0.92 | 1.03, 1.01, 1.28 | 1.34, 1.59, 1.40 |
| Twice the load for 10 s | 2, 5, 6 | 1.39, 1.39, 1.35 | 3.63, 2.76, 2.91 | 2.64, 3.12, 3.47 |
| Three times the small posts | 2, 5, 6 | 1.01, 0.99, 0.99 | 1.17, 1.07, 1.11 | 1.45, 2.26, 1.43 |
| 3 s of load in 250 ms | 2, 5, 6 | 1.28, 1.43, 1.36 | 2.62, 3.51, 2.80 | 2.63, 3.02, 3.02 |
| Healthy, before the next two faults | 1, 1.5, 3 | **1.05**, 0.94 | 1.17, 1.08 | 1.22, 1.42 |
| The large rollup's node freezes | 2.5, 3, 6 | 1.18 | 2.18 | 2.18 |
| A region goes silent | 4, 5, 8 | 2.03 | 2.19 | 5.05 |

A healthy small post waited 0.61 to 0.66 in the mean. The region was at the tip 13.5 s after its 15 s away. A validator took at most 728 MB, and a follower 379.

**Large reads miss their limit here:** up to 3.0 s for a batch and 5.8 s for a payload. The reader stays in the poster's region and asks a node of another, so those times include the transfer between regions.

## Harbor among 120 validators, at the release

On such machines, with 20 followers, `eb700bd9` played `a2` for 62 s with seeds 1 to 3, and `a3dead`, `a4` and `a5` once each for 22, 32 and 47 s. Each figure is of the worst window of its kind in a run, beside the looser targets of that release.

| With 20 followers | Targets | Small | Batch | Payload |
|---|---|---|---|---|
| Healthy | 1, 1.5, 3 | 0.97, **1.02**, **1.12** | 1.30, 1.19, **1.60** | 1.92, 1.66, 2.25 |
| Healthy, before the three faults below | 1, 1.5, 3 | **1.16**, 0.93, 0.94 | 1.28, 1.05, 1.24 | 1.44, 1.68, 1.53 |
| The worst of three kinds of burst | 2, 5, 6 | 1.33, 1.50, 1.66 | 3.15, 3.35, 2.92 | 3.08, 4.25, 4.43 |
| The 6 s after 39 validators die | 2.5, 3, 6 | **2.56** | **3.34** | 3.48 |
| While they stay dead | 1.5, 2.5, 4 | 1.10 | 1.35 | 1.86 |
| Proposers freeze, which cost no round | 2.5, 3, 6 | 0.92 | 1.00 | 2.24 |
| A region goes silent | 4, 5, 8 | 1.80 | 2.18 | 4.84 |

With 20 followers, a read in another region took at most 0.72 s, and the silent region was at the tip 11.9 s after its 15 s away.

## Saturated with full blobs

On one machine. The three emulated networks ran at once, at `e43e02ed`, and `b930fe78` ran on an earlier occasion. The last two rows are of `9e51a948`, in turn with `b930fe78`.

```
TMPDIR=/dev/shm barge bench --reads 0 --duration 16s --drain 3s --retention 20s FLAGS
```

| Figure | Flags, with `b930fe78`'s `--max-blobs` in brackets | Now | `b930fe78` | Target |
|---|---|---|---|---|
| Blobs a second at 1 Gbit/s | `--saturate --wan --mbit 1000 --validators 16 --followers 5 --max-blobs 1024` (255) | 369, 416, 399 | 112, 257, 259 | 600, **missed** |
| At 100 Mbit/s | `--saturate --wan --mbit 100 --validators 20 --followers 5 --max-blobs 256` (60) | 33, 41, 38 | 29, 26, 29 | 60, **missed** |
| The same with six validators dead | And `--kill-validators 6 --kill-at 1s` | 24, 18, 24 | not run | 43, **missed** |
| A validator's CPU, in ms a block | `--saturate --duration 10s --pace steady --validators 7 --followers 3 --max-blobs 240` | 407, 321, 343 | 724, 599, 555 | 0.42 of the old, **missed** at 0.54 to 0.62 |
| Blobs a second where links are no limit | `--rate 2700 --duration 7s --validators 4 --followers 0 --max-blobs 4096` | 1,888, 2,505, 1,819 | at most 255 | 2,400, **missed** in two runs |

The journal says where [the links' time](full-links.md) and [the processors'](cpu-by-the-byte.md) goes.

## Tidewater

Three blobs a second at six a block and the eager pace, among 120 validators and 400 followers on 170 separate machines with two cores each. A validator has 100 Mbit/s, and the MTU is 1,500.
Each row is one run of [the scripts](../bench/machines/README.md) with seed 1, and has too few posts for a p99. `b930fe78` did not run beside them.

| Job | Commit | Posts | p50 | Longest | Target |
|---|---|---|---|---|---|
| `eager`: healthy | `46252a48` | 182 | 0.62 | 1.48 | 0.5 and a p99 of 0.9, **missed** |
| `w2loss`: 39 validators dead, and 1% loss | `46252a48` | 195 | 0.96 | 2.27 | A p99 of 2, **missed** |
| `w3`: a proposer freezes every 10 s | `c67f734a` | 182 | 0.61 | 1.37 | A p99 of 1.5, met. The longest gap was 1.37 |
| `w4`: 39 validators and 5 followers flood | `46252a48` | 131 | 1.43 | 10.2 | A p99 of 2, **missed** |
| `w5`: a minute without a quorum | `46252a48` | 334 | | | Normal waits after 15, met at 14.5 |
| `w9`: a third of the validators are replaced, and later all | `c67f734a` | 616 | 0.96 | 9.08 | A gap of 2: met at 1.27, and **missed** at 3.12 |

In [the simulator](liars-turns.md), 39 lying proposers take the p99 to 11.9 s. If they also fill the commons with junk, some unregistered posts stay unsaved for minutes.

**This load costs more than at `b930fe78`.** [Among 50 nodes on a busy machine](cpu-by-the-byte.md#tidewaters-load) a validator took 30 to 31 ms a block against 20 to 24, and the median wait was 0.06 to 0.10 s longer. In the run `w3` it wrote 1.46 bytes for a blob's byte, where 1.2 are allowed.
With [60 nodes on one core](many-machines.md#sixty-nodes-on-one-core), 30 of 182 posts were unsaved 30 s after the load, against none.
