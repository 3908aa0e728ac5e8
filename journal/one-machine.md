# 520 processes on one machine

## The problem

120 validators and 400 followers should hold the wait and the throughput on one machine of 32 cores. The first try, 25 s long, kept a block
a second, but its worst wait was 1.7 s above the ideal's worst, against an aim of 0.5 s. All figures here are from a VM that ran nothing else.

The nodes used 20 of the 32 cores on average, and most of that work comes at once, after the seal. Two things said that they were in each other's way,
more than short of processor. The machine switched context 330,000 times a second and spent as long in the kernel as outside it. And the load generator,
one process among 521, sent posts up to 0.4 s late, which counts as waiting.

## What we tried

Commit 610d944, 25 s at 3 posts a second, seed 1, one run a row, in this order. Runs this short say nothing about a p99, so we judged by the other columns.

| Nodes run with | CPU ms a block, validator / follower | Context switches a second | Seal to commit, p50 / p99, ms | Latest post, ms late |
|---|---|---|---|---|
| Two threads each | 69 / 24 | 338,000 | 222 / 591 | 174 |
| One thread | 60 / 16 | 239,000 | 179 / 448 | 103 |
| Two threads, `chrt -b 0 nice` | 58 / 17 | 274,000 | 185 / 382 | 3 |
| One thread, `chrt -b 0 nice` | 58 / 15 | 194,000 | 190 / 412 | 6 |
| The same on a RAM disk | 51 / 11 | 145,000 | 145 / 311 | 27 |
| Two threads again | 63 / 19 | 339,000 | 195 / 386 | 18 |

The first and last rows are the same setting, so much of the gain is within the noise. What holds against both is less CPU, and fewer switches with one thread.
The first try was worse than either. It was an older commit, still with BBR, on a VM whose host was busier; we did not separate those causes.

## What we chose

With more than eight nodes a core, a test network gives each node one thread and runs it under `nice`. The node itself is unchanged.
`chrt` is only on Linux and added little to one thread, and a RAM disk was not needed. Eight is a guess: we measured at sixteen.

Three runs of 1,000 posts then had a p99 of -0.07, 0.39 and -0.08 s above ideal, with no post sent more than 44 ms late. Three saturated runs of three minutes
each gave 6.00 blobs a second.

## Left open

- Saturated, seal to commit has a p99 of 1.2 to 1.7 s, against 0.4 to 0.5 s at half the load. The chain makes the time up. We did not find the cause; the 520
  nodes then write and delete 400 MB a second on one disk.
- In a profile of 120 validators on a busy machine, checking votes one by one took 32% of the time, and checking the certificate made of those same votes 5% more.
  They are [now checked in batches](cpu.md).

## Why a signed run takes half a minute to begin

2027-01-08. With 120 validators, `barge bench` had been seen to take 27 s longer at `b930fe78` than at `6dca25a`. The flags were not noted, so we tried three sets, once each and in turn, on a VM of 32 threads whose host withheld 3 to 13 of them.

```
barge bench --validators 120 --duration 2s --seed SEED --dir DIR FLAGS
```

| Flags | Seed | The whole run at `6dca25a`, s | At `b930fe78` |
|---|---|---|---|
| `--followers 0` | 1 | 13.7 | 11.2 |
| `--followers 10 --wan --signed` | 2 | 19.1 | 64.2 |
| `--followers 400` | 3 | 15.4 | 20.1 |

The nodes' logs divide the second row as follows. The last two columns have the same flags with seed 1, on a RAM disk and a quiet host. In those two the link emulator warned at the start that it was near its limit on open files.

| Seconds | `6dca25a` | `b930fe78` | `b930fe78`, quiet | `eb700bd9`, quiet |
|---|---|---|---|---|
| Until the first commit | 6.5 | 20.5 | 5.2 | 4.4 |
| From there until the driver says "Measuring" | 4.8 | 35.9 | 28.5 | 27.6 |
| Of that, after the last node had the new registry in force | not noted | not noted | 24.6 | 24.7 |
| The lead-in, the load and the stop | 7.8 | 7.8 | 6.9 | 7.0 |

**The driver asks the nodes for the registry one after another, and each answer now takes a round trip to a quorum.** With `--signed`, `RegisterWriters` calls `GET /v1/namespaces` at every node before the load.
At `6dca25a` a node answered from memory. Since [a cut-off node showed a replaced registry](bugs/cut-off-node-showed-a-replaced-registry.md), it first has a quorum confirm that it is current.

That is 0.19 s for each of 130 nodes with `--wan`. For 40 nodes the pause was 8.1 to 8.2 s at `b930fe78` and 7.6 to 7.8 s at `eb700bd9`, in three runs each, which is about as much a node. For 520 nodes without `--wan` it was 28.7, 28.7 and 29.4 s at `eb700bd9`.
It is not the skip after a start: in the first row, `b930fe78` committed height 1 in round 184 after 3.8 s, and `6dca25a` in round 0 after 4.7 s.

**`eb700bd9` still has the pause.** It ends before the load begins, so no reported wait includes it. Asking several nodes at once should shorten it, and has not been tried.
