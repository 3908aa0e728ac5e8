# Processor time at Tidewater's load

2027-01-08

## The problem

At three blobs a second a validator took 25 to 55% more processor time for a block than at `b930fe78`. Sixty nodes on one core left posts unsaved, the median wait was longer, and a disk got over 1.2 bytes for each blob byte.

**The sixty nodes now save every post. A block still costs more than it did:** 5 to 9% among 60 validators, 15% among 40 and 43% among 15. Most of what is left does not grow with their number.

## The profiles

`perf record -g` of 40 validators in five emulated regions, on five cores of a busy machine, at the eager pace. These are samples in 14 s, from one run each. Runs of one build differ by up to a tenth.

| | `b930fe78` | `0afe5bef` | After |
|---|---|---|---|
| In all | 10,468; 10,592 | 14,425 | 13,234 |
| Blocks a second | 2.03; 2.00 | 1.91 | 2.09 |
| Attestations | 0 | about 2,500 | 1,537 |
| Compressing the signing log | 0 | 260 | 0 |
| Ed25519, without heads | 2,003 | | 1,824 |
| The replica's rules, status and loop | 1,304 | | 1,901 |
| Sockets, TLS and decoding | 3,491 | | 3,725 |

Attestations were 17% of a validator, and not the 8% of [the earlier entry](cpu-by-the-byte.md#tidewaters-load). The library's assembly keeps no frame pointer, so most of its samples have no caller.

On one core the work also multiplied. A count of one validator's messages showed up to 31 questions for its BLS signature in a height, where one is usual, and up to 600 relayed votes. Those, nil votes and opens were verified one by one, which was a tenth of all time.

## What was tried

Sixty nodes on one core, at the steady pace with seed 1. The builds of a group ran at the same time on different cores, once each. One build differs by a tenth between cores.

| Build | Unsaved | Blobs a second | Ms a block | Rounds lost |
|---|---|---|---|---|
| **60 s, and 30 s to finish** | | | | |
| `b930fe78` | 0 of 182 | | 42.3 | 1 |
| `0afe5bef` | 21 | | 58.4 | 2 |
| With sampled attestations, and the new frames | 18 | | 53.1 | 3 |
| With all of the next group too, spare prevotes and shared wake-ups | 0 | | 47.1 | 2 |
| **50 s, and no time to finish** | | | | |
| Sampled attestations, and all votes in batches | | 1.64 | 52.4 | 2 |
| And the loop yields to the readers | | 1.52 | 61.5 | 7 |
| And `SCHED_BATCH` in place of that | | 2.05 | 46.2 | 1 |
| And both | | 2.18 | 42.6 | 0 |

- **`SCHED_BATCH` was the largest gain.** Without it a write that wakes a peer can take the core from the writer, in the middle of a broadcast. To yield helped only together with it, in that one run. Both apply only to a node with one thread, and were not tried with more.
- **Eight validators verify each attestation,** by a secret lot. The others verify it when it is read. With the new frames that took 40 validators from 24.6 to 23.4 ms in one pair. With eight or fewer it gains nothing.
  To verify many blocks at once would save about two thirds at any size, but would find a liar seconds later. It was not built.
- **A prevote after its polka** is verified only if no precommit follows. That is up to a sixth of the votes. The first version lost evidence of some double prevotes, which is bug 1180.
- **Chores wake together. A proposer's pulse and a question for a head no longer run the rules.** Neither gain could be told from the noise: the rules had 1,355 samples before the second and 1,317 after.
- **Others' shards are checked only by their row's hash.** Taking shards fell from 658 samples to 508.

Left as they are: a validator verifies its own votes, 0.8%, which guards against a faulty signer. Pebble wakes ten times a second, and only a constructor for its tests turns that off.

## The wait

| Network | Mean | At `b930fe78` |
|---|---|---|
| 60 validators and 20 followers on a quiet machine, under 90 posts a run | 0.551, 0.511, 0.539 | 0.525, 0.602, 0.504 |
| 15 and 5 on five busy cores, 700 posts | 0.572 | 0.537 |

On busy cores the stages of the votes had grown most, by 42 and 59 ms among 40 validators, and afterwards by 16. On the quiet machine they are level, so that was the queue for a core.
In the long run no stage grew by more than 9 ms: fetch, part, prevote and precommit each did by 6 to 9. The cause was not isolated. The fetch differs by 0.1 s between short runs.

**One comparison is unexplained.** Among 120 validators, with each build under its own driver, the medians were 0.82, 0.89 and 0.83 against 0.65, 0.62 and 0.59, and a block took 63, 60 and 61 ms against 52, 48 and 51.
Every hop was about 20 ms longer, also those whose code has not changed. The new emulator makes the 14,000 writes of a step on ten goroutines, which would explain that. The run was not repeated under one driver.

## Bytes written

The signing log now has observed votes as certificates, and those of the lock's polka only by their signers. A frame ends with its page, unless another would fit. Compressed frames are still read.

At the eager pace 40 validators went from 1.23 and 1.24 bytes a byte to 1.19, as at `b930fe78`. **Fifteen write 1.22 and 1.23, a miss,** against 1.16: their frames are small, but each of the four syncs of a block costs a page.
Among 120 the signatures in both copies and both certificates are about 40 kB, which is a fifth of a usual eager block by itself. So 1.2 cannot be met there without remembering less. The steady pace has 1.13.

## Full blobs

`d8cd1aa8` and `b930fe78`, in turn under one driver, with [the earlier commands](cpu-by-the-byte.md#beside-b930fe78). Nothing here was aimed at these.

| | Now | `b930fe78` | Target |
|---|---|---|---|
| A validator's ms for a block of 240 | 377, 355, 405 | 545, 572, 553 | 0.42 of the old, **missed** at 0.62 to 0.73 |
| Blobs a second among four | 2,273, 2,520, 2,062 | At most 255 | 2,400, **missed** twice |

Among seven, each post reaches three validators before it is dealt, so each moves 1.9 copies in and 1.6 out. Hashes, ciphers, sockets, copies and the RAM disk are about two thirds of the time, and planning the backlog 12%. Longer rests between plans would delay reserved posts, and still miss.
Among four, a validator uses about three of its eight cores. Once a backlog forms, blocks grow from 180 blobs to 450 or 580, and the wait for a block's rows from 0.04 s to 0.19 or 0.48. One goroutine each sends, rebuilds and writes them. Which binds was not isolated. A validator then took up to 1.8 GB.
