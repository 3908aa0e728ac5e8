# Does one proposer's link limit the size of a block?

2027-01-05

## The problem

Every blob of a block now passes through its proposer, where each origin used to spread its own. We want 120 blobs a block (15.7 MB) on two cores, and later 240 on four.
If the proposer's link ruled that out, the design would have to change before more was built on it.

**It does not.** A proposer sends no more than each other validator does. Its downlink is the busier side, and the proposer's core gives out before either.

## The arithmetic

Any 55% of the shards rebuild a batch, so a block of B bytes makes 1.85 B of shards with their proofs. The proposer sends each shard once. Every other validator
sends its own shard to all the rest, which is the same 1.85 B. The number of validators drops out.

| For one block | Bytes | 120 blobs | At 1 Gbit/s | 240 blobs | At 1 Gbit/s |
|---|---|---|---|---|---|
| The proposer sends, and so does each relay | 1.85 B | 29 MB | 0.23 s | 58 MB | 0.47 s |
| Each relay receives | 1.85 B | 29 MB | 0.23 s | 58 MB | 0.47 s |
| The proposer fetches, in stripes from four regions of five | 1.54 B | 24 MB | 0.19 s | 48 MB | 0.39 s |
| The next proposer receives both of those in one interval | 3.4 B | 53 MB | 0.43 s | 107 MB | 0.85 s |
| A validator that feeds a follower sends, besides stripes | 2.85 B | 45 MB | 0.36 s | 90 MB | 0.72 s |

So 120 blobs need about 500 Mbit/s and are easy at 1 Gbit/s. At 240 that link is nearly full on both sides, and 2 Gbit/s would match it.
The two hops overlap, because a large block leaves in eight batches.

## Real processes

```
barge bench --validators 16 --followers 5 --wan --mbit 1000 --retention 8s --max-blobs 120 --seed N FLAGS
```

This is `df7cee2` on nine cores of a busy 32-core machine, **on a RAM disk**. The nodes, the emulator and the bench shared those cores, which were 61% busy with full blocks.
That is why there are only 16 validators. The emulated links have no slow start. Seeds are 1, 2 and 3. Every post was saved, and no round was lost.

| | `--saturate --duration 33s` | `--rate 60 --posts 1000` |
|---|---|---|
| Blobs a second | **120.1, 120.0, 120.1** | 58, 58, 61 |
| Wait p50, s | | 0.82, 0.87, 0.86 |
| Wait p99, s (ideal 0.99 to 1.00) | | **1.37, 1.38, 1.38** |
| Seal to commit p50 / p99, ms | 242 / 289, 242 / 296, 240 / 287 | 282 / 335, 275 / 320, 278 / 328 |
| A validator receives, for each byte saved | 2.06, 2.04, 2.04 | 2.05 in each |
| It sends; the one that sends most | 2.19, 2.17, 2.16; 2.98 | 2.19, 2.18, 2.18; 3.12 |
| A follower receives | 1.01 in each | 1.05, 1.05, 1.02 |
| CPU a block, validator, ms | 259, 256, 248 | 166, 151, 168 |
| CPU a block, follower, ms | 166, 168, 162 | 108, 97, 108 |
| Peak memory, the worst validator and follower, MB | 270 and 136, 253 and 132, 249 and 128 | 139 and 65, 126 and 66, 141 and 67 |

A trial before these, with 10 validators for 20 s, gave 120.5 blobs a second and 2.26 bytes a byte.
After the limit on stripes and the shorter wait below, seed 1 was run again at `cb1a4a2`, on eight cores: 120.0 blobs a second, 2.03 bytes a byte, and a p99 of 1.40 s at 60 a second.

During the saturated runs we read one validator's counters 20 times a second. These are its MB from one commit to the next: the median, and in brackets the most.
In seed 1 it also fed a follower and took in its posts. Each run gave it three to five turns.

| The block is | Seed 1: sent | received | Seed 2: sent | received | Seed 3: sent | received |
|---|---|---|---|---|---|---|
| Another's | 46.7 (53.7) | 31.4 (40.9) | 24.5 (32.5) | 26.4 (36.7) | 25.4 (32.9) | 29.7 (36.1) |
| The one before its own | 47.0 (51.0) | **51.8** (56.2) | 26.4 (37.3) | **55.4** (58.4) | 32.7 (34.3) | **52.4** (55.0) |
| Its own | 43.4 (55.9) | 28.7 (44.6) | **27.1** (34.2) | 11.6 (22.5) | **22.6** (25.1) | 13.4 (14.5) |

Under a backlog a proposer fetches and spreads ahead of its height, so part of its turn falls in the row before. Feeding a follower costs an uplink more than proposing does.

## 120 validators, simulated

```
go test -tags long ./internal/lab/sim -run '^$' -bench Validators/120 -benchtime 1x -timeout 0 -length 5s -max-blobs N -rate N -mbit M
```

[The model](validators.md) gives each validator one core, which is busy for as long as the real code took, and has no followers. Posts come at the chain's full rate, for 5 s, or 4 s at 240 blobs.
Each row is one run of seven or eight blocks, which shows costs but gives no true p99.

| Commit | Blobs | Mbit/s | The proposer sends; fetches, for each byte saved | Each validator sends | Rounds lost | Seal to commit p50 / p99, ms | Wait p50 / p99, s |
|---|---|---|---|---|---|---|---|
| `ff54ede`, with the counters of `75ae323` | 120 | 1,000 | 1.85; 1.54 | 1.94 | 0 | 270 / 324 | 0.98 / 1.56 |
| `9ab801d` | 120 | 1,000 | 1.85; 1.54 | 1.94 | 0 | 279 / 341 | 0.95 / 1.52 |
| `9ab801d` | 120 | 500 | 1.84; 1.56 | 1.94 | 0 | 299 / 348 | 1.19 / 1.78 |
| `75ae323` | 240 | 1,000 | 2.06; 2.69 | 2.17 | **3** | 295 / 522 | **3.28 / 7.16** |
| `9ab801d` | 240 | 2,000 | 1.95; 1.94 | 2.05 | **2** | 268 / 330 | **2.60 / 5.50** |

At 120 blobs a validator's core worked 170 to 185 ms for each block, of which 11 MB was the mean size.

**At 240 rounds are lost, and twice the link does not cure that.** So it is not the link. We suspect the proposer's one core, but have not shown it: it signs a part for each blob and sends that to
each validator, which is 28,560 messages, or 0.66 s at the model's price. A real node writes on other cores and gathers what has piled up, so [only real machines can tell](volume.md#what-breaks-first).

## Limits that did not fit the size

The budgets, caches, outboxes, windows and the limit on stripes all grow with the genesis's block. One wait grew when it should not have.
It allowed each byte the time that it takes at 100 Mbit/s. At 120 blobs a seal without shards so held its round for 5.3 s, and a silent origin its post for 2.9 s, and at 240 for twice that.
But every validator relays a block's shards in each interval, so such a chain cannot run on such links. The time is now an interval at most (`9ab801d`), which makes those 2.3 and 1.3 s.
Nothing changes up to 47 blobs a block. We found this by reading, and have not timed a fault at this size.

Left as they are:

- A proposer lingers for 250 ms, and spreads 250 ms ahead, at any size. That covers 120 blobs at 1 Gbit/s, and not 240.
- A follower gives its first standby a start of 100 ms, in which a whole block's worth cannot leave it at this size.
- The waits for sync still reckon with 100 Mbit/s.

## Not measured

Forty validators and forty followers on machines of their own, a real disk, floods and faults at this size, and 240 blobs with real processes.
