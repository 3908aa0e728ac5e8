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
