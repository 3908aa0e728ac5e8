# Past runs

These are the runs up to `b930fe78`, before rows, as they were published. [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.

The number that matters is the p99 of the wait from posting a blob until it is saved. Most of that wait is the queue, so it
is given against **ideal**: the same arrivals in a first-in-first-out chain with no network that seals exactly on each tick.
[docs/benchmarking.md](../docs/benchmarking.md) defines the traffic and every figure. Every run is listed, in the order made.
No run of Barge had a wrong answer. Posts went unsaved only when `6060c07` met [floods and outages](#on-120-vms-beside-the-old-way), in one run that ended in the middle of a partition, in two that ended [before an outage's backlog had drained](#on-the-tidewater-network), in those that were overloaded on purpose ([then](#ten-times-the-volume) and [now](#twice-what-the-machines-carry)), in five with fixed timeouts and [50 validators on one core](#too-little-cpu), and in four that had too few cores for their [flooders](#amid-members-that-flood) or [syncers](#amid-followers-that-sync-without-end).

Barge keeps a block with room open for up to 0.75 s past its tick, and did so for 0.25 s before `3571b65` ([why](sealing.md)).
That is meant to shorten real waits, but it is part of why the p99 is so near ideal, and on loopback it can be below. T2 is the figure for the network alone.

## The machines

**The Tidewater network** is 220 one-core VMs: a validator each on 120, and four followers each on 100. They are spread evenly over
five regions with the round trips below, at MTU 1500. A validator's VM has 100 Mbit/s; a follower's has 400 for its four nodes.

| ms | us-east | us-west | europe | tokyo | singapore |
|---|---|---|---|---|---|
| us-east | 6 | 64 | 93 | 150 | 220 |
| us-west | | 3 | 143 | 98 | 160 |
| europe | | | 4 | 227 | 160 |
| tokyo | | | | 3 | 71 |
| singapore | | | | | 4 |

The delay is emulated, by tunnels that took a further 15 to 30% of each validator's only core. The VMs' speeds differ by up to a factor
of two, an fsync takes under a millisecond, and clocks agree within tens of milliseconds, which is the error of T2 and of the ideal.
Two such networks ran side by side, so the runs of one row may be on different VMs.

```
barge init --dir net --validators 120 --followers 400 --hosts hosts.txt --open-posts
barge bench --dir net --host NAME --start-at TIME --seed N --drain 8s --out run FLAGS     # on every VM
barge bench report collected
```

**One machine** is a VM with 32 cores and nothing else on it, using its disk.

## The targets

The baseline is the first working commit, `36639b1`. Under "Tuned", T1 and the first two runs of T3 are `522d9cb`, and the other runs on VMs `9467960`.
Both are from before the registry, signed posts and the present rules for rounds.

| | Target | Baseline | CometBFT | Tuned | |
|---|---|---|---|---|---|
| T1 | p99 within 0.5 s of ideal | +1.07 s | never keeps up | **+0.42, +0.12, +0.35 s** | met |
| T2 | Seal to commit, full blocks: p50 300 ms, p99 500 ms | 298 / 963 | 2,628 / 3,517 | **276 / 448, 280 / 588, 274 / 413** | p99 missed in one run |
| T3 | Saturated for 10 minutes: 0.995 blocks/s, 5.95 blobs/s | 1.003, 6.02 | 0.372, 2.18 | **1.000, 6.00** in each of three | met |
| T4 | With 1% loss on long links: within 1 s | | | **+0.83, +0.16, +0.62 s** | met |
| T5 | A proposer fails every 20 s: no gap over 2.5 s; within 1.5 s | | | gaps **2.28, 2.44, 1.57 s**; **+0.36, +0.68, +0.40 s** | met |
| T6 | 39 validators killed: no gap over 5 s; a block a second within 10 s | | | gaps **2.92, 3.19, 2.18 s**; after **4.4, 4.8, 8.8 s** | met |
| T7 | Quorum lost for a minute: a commit within 3 s of the heal | | | **2.2, 0.8 s**; earlier 5.7, 2.8, 3.4 s, timed less well | see below |
| T8 | Received per blob byte: validator 2.5, follower 1.1 | 2.40, 1.04 | 10.9, 1.36 | **2.09, 1.01; 2.10, 1.02; 2.09, 1.02** | met on average |
| T9 | Written per blob byte: 1.2 | 1.08, 1.06 | 15.9, 8.1 | **1.08, 1.06** in each | met |
| T10 | Memory: validator 150 MB, follower 80 MB | 67, 39 | 128, 99 | **91, 54; 91, 54; 90, 54** | met while live |
| T14 | Reads at half the rate of `http.FileServer`, the wait unharmed | | | **0.63** on 4 threads, **0.69** on 32 | met |
| T15 | 520 processes on one machine: T1 and T3 | see below | | **-0.07, +0.39, -0.08 s**; 1.000 blocks/s, 6.00 blobs/s | met |
| T16 | A fifth of CometBFT's wait above ideal; half its CPU on a validator, a fifth on a follower | 124, 30 ms a block | 451, 134 ms | **102, 24; 104, 24; 99, 22 ms** | met |

T2, T8 to T10 and T16's CPU come from T3's runs, and are means over the nodes of a role. The worst follower received 1.11 to 1.19 bytes a byte.
A node that was catching up peaked above T10, at 179 MB on a validator and 84 MB on a follower; it [no longer does](#processor-time-and-peak-memory). Stream buffers are capped at 12 MiB, which the simulator checks under floods.

## The wait

`--posts 1000` and the flags shown. Times are in seconds.

| Run | Flags | Seed | p50 | p99 | Ideal p99 | Seal to commit p50 / p99 | Longest gap, all / at one follower |
|---|---|---|---|---|---|---|---|
| Baseline | | 11 | 1.27 | 2.81 | 1.74 | 0.311 / 0.663 | 1.50 / 1.82 |
| CometBFT | | 11 | 66.9 | 232 posts unsaved | 1.88 | 2.60 / 4.16 | 6.70 / 7.59 |
| T1 | | 11 | 1.01 | **2.15** | 1.72 | 0.282 / 0.460 | 1.39 / 1.78 |
| T1 | | 12 | 1.08 | **2.50** | 2.39 | 0.284 / 0.447 | 1.44 / 1.78 |
| T1 | | 13 | 1.04 | **2.81** | 2.46 | 0.283 / 0.508 | 1.46 / 1.66 |
| T4 | | 14 | 1.22 | 3.93 | 3.10 | 0.300 / 0.577 | 1.57 / 2.14 |
| T4 | | 15 | 1.15 | 2.43 | 2.27 | 0.289 / 0.471 | 1.41 / 1.66 |
| T4 | | 19 | 1.19 | 2.60 | 1.98 | 0.299 / 0.598 | 1.56 / 1.82 |
| T5 | `--proposer-fault freeze` | 16 | 1.06 | 2.70 | 2.34 | 0.298 / 0.566 | 2.28 / 2.76 |
| T5 | `--proposer-fault freeze` | 18 | 1.14 | 3.23 | 2.55 | 0.291 / 0.472 | 2.44 / 3.07 |
| T5 | `--proposer-fault kill` | 17 | 1.03 | 2.42 | 2.02 | 0.294 / 0.555 | 1.57 / 1.66 |
| T6 | `--rate 4.2 --kill-validators 39` | 14 | 1.69 | **7.91** | 4.60 | 0.581 / 1.361 | 2.92 / 3.07 |
| T6 | the same, 70 s (342 posts) | 15 | 1.58 | 5.21 | 3.08 | 0.532 / 1.080 | 3.19 / 3.29 |
| T6 | the same, 70 s (261 posts) | 16 | 1.56 | 3.59 | 2.90 | 0.621 / 1.389 | 2.18 / 2.34 |

![Waits against ideal, healthy, seed 11](plots/t1-waits.svg)
![The same arrivals on the baseline](plots/baseline-waits.svg)
![Where the wait goes](plots/t1-stages.svg)
![Waits over time while a proposer freezes every 20 s](plots/t5-timeline.svg)
![Waits over time with 39 validators killed at second 20](plots/t6-timeline.svg)

## Where it is slow, and what was tried

- **With a third of the validators dead, the slowest VM sets the pace.** The quorum then needs all 81, seal to commit doubles, and
  one late validator costs a round: seven did in 210 s. T6's limits hold, but the p99 is 0.7 to 3.3 s above ideal. Giving up at once on dead
  proposers cut the recovery from 8.0 s (one run) to 4.4 to 8.8 s. [Timeouts that follow the last heights](timeouts.md) came later.
  Later, on quieter VMs, seed 14 for 110 s gave 0.98 and 0.93 s above ideal, without and with [a longer wait for a needed proposer](sealing.md#dead-proposers) (`d005a21`). So that gain is the VMs'.
- **T2's p99** is near the limit, and over it in one run of three. The bottleneck is the one core: a validator's 100 ms a block come in two bursts of
  votes, beside the tunnel and the next blobs' shards. [Regional relays, a smaller fan-out and cubic](stream.md) took it from 963 ms. Votes have since been [checked in batches](#processor-time-and-peak-memory).
- **T7 is met only thinly.** The Americas (48 validators) were cut off from the rest for a minute, at 1 blob/s. At `9467960` the first commit came 5.7, 2.8 and 3.4 s
  after the *command* to heal, which itself takes an unknown part of that to reach the VMs. The cost is in making 3,456 sessions again, so `0976281` calls a silent peer every 0.3 s
  instead of 0.7, and we timed the heal by probes on 48 links: 2.2 and 0.8 s. A third heal fell after that run's end, and one VM left no record. The two
  sets are not comparable, so the change's gain is not shown. In all five, blocks then came up to 3.3 s apart for ten seconds or so.
- **The first leg.** The slowest posts are the tails of bursts, and spend 0.2 s getting from their follower to a validator.
- **Liars cost time.** In the simulator, during a flood, a post waited up to 8.7 s at `d4fbc82` if one standby dropped it, and 3.9 s [at `d07544a`](signed-posts.md). If three did, it waited 18.1 and 7.3 s.
  [SECURITY.md](../SECURITY.md) has the rest.

## CometBFT

v0.40.1 with each blob a transaction, under the same driver, on the same VMs ([its tuning](../bench/cometbft/README.md)). Of two settings tried
for 35 s each, 6 peers gave 0.36 blocks/s and 10 peers with 3 mempool peers 0.45, so it ran with the latter. It cannot carry 3 blobs a second here:
every node downloads each blob about eleven times, over several hops of whole parts, on one core. With four cores and 40 validators [it keeps up](#cometbft-on-four-cores).

Where it is better: it needs ten connections and not 119, so it grows to more validators; it runs any application and can change its validator set;
and it has years of production behind it. With 16 validators on loopback its p99 was within 0.1 to 0.5 s of ideal.

## One machine

**T15**, `barge bench --validators 120 --followers 400 --retention 60s --seed N`. The nodes run with one thread each ([why](one-machine.md)).
The baseline ran for only 25 s at a time, alternately with these, which gives no p99: its worst wait was 0.18 to 0.49 s above the ideal's worst.

| Commit | Flags | Seeds 1, 2, 3 |
|---|---|---|
| `c19c061` | `--posts 1000` | p99 2.52, 2.19, 2.00 s; ideal 2.59, 1.80, 2.08 s |
| `3b8d889` | `--saturate --duration 180s` | 1.000 blocks/s and 6.00 blobs/s in each. Seal to commit has a p99 of 1.2 to 1.7 s; we have not found why |
| `455b108` | `--saturate --duration 10m` | Seed 4 only: 1.002 blocks/s and 6.01 blobs/s. Followers received 1.12 bytes a byte |

**The last fixes** changed two rules of consensus, so the commit of the large runs and `e99604d` ran in turn, with `--posts 1000 --proposer-fault kill` and seeds 71, 72, 73.
The p99s overlap, and show neither cost nor gain. The longest gap is longer in each pair, which may be the wait that a split round now takes. The two later fixes to repeated posts were not timed.

| Commit | p99, s | Above ideal | Longest gap | A validator's CPU a block, ms |
|---|---|---|---|---|
| `d005a21` | 3.90, 2.33, 2.27 | +0.41, +0.45, +0.03 | 1.53, 1.52, 1.44 | 56, 54, 56 |
| `e99604d` | 3.79, 1.95, 2.60 | +0.16, +0.11, -0.06 | 1.88, 1.58, 1.54 | 55, 56, 54 |

**T14**, `1792605`, `go test ./internal/node/api -run '^$' -bench Reads -cpu 4,32 -count 3`. Client and server share a process, and the blobs are warm.

| Threads | Barge, µs a read | `http.FileServer` |
|---|---|---|
| 4 | 59.5, 60.5, 57.3 | 40.0, 36.5, 37.7 |
| 32 | 17.2, 17.2, 17.8 | 11.2, 11.8, 12.1 |

On 16 validators and 16 followers for 30 s, the p99 was 0.020, 0.012 and 0.014 s above ideal under 5,000 reads a second, and 0.014, 0.012 and 0.013 s under 200.

Catching up and restarts are [further down](#catching-up-and-restarting).

## What the defences cost

This section, and the one on members that flood, are from when origins spread blobs. [Newer runs](#since-only-the-proposer-spreads-blobs) follow below.

The target: without faults, the wait and the CPU are no worse than at `d4fbc82`, which had no signed posts, shares or polls. **It is missed.**
A validator takes a tenth more CPU at 120 validators and a sixth more at 31, the median wait is 0.1 to 0.2 s longer, and the p99 was longer in each of four pairs.

```
barge bench --validators 120 --followers 20 --retention 60s --posts 1000 --seed N
barge bench --validators 31 --followers 5 --wan --retention 60s --posts 1000 --seed N
```

Each commit ran its own `barge bench` on one quiet 32-core machine. The four networks of a seed ran side by side, pinned to 13 cores for 120 validators and to 3 for 31, and the commits swapped cores between seeds.
Those cores were half busy on average, and crowded while a block was decided. There are two runs of each, seeds 1 and 2, not three. Every post was saved. A trial of 60 s before them showed the same rise in CPU.

| Validators | Commit | p50 (s) | p99 (s) | Ideal p99 (s) | CPU a block, validator (ms) | CPU a block, follower (ms) | A validator receives, per byte |
|---|---|---|---|---|---|---|---|
| 120 | `d4fbc82` | 0.90, 0.94 | 2.67, 2.11 | 2.28, 2.10 | 48.5, 50.2 | 16.5, 16.2 | 2.15, 2.16 |
| 120 | `7d1e965` | 1.03, 1.04 | **3.23, 2.23** | 2.32, 1.96 | **54.0, 55.3** | 18.4, 18.5 | 2.45, 2.38 |
| 31, five regions | `d4fbc82` | 1.10, 1.02 | 2.77, 2.16 | 2.31, 1.77 | 29.2, 28.5 | 26.5, 26.2 | 2.07, 2.06 |
| 31, five regions | `7d1e965` | 1.29, 1.19 | **6.33, 2.47** | 2.39, 1.74 | **34.1, 33.8** | 28.7, 31.2 | 2.50, 2.25 |

Most of the added wait comes before the proposer names the blob. The worst posts of the run with 6.33 s were due in its first seconds, and its three cores were at one time fully busy.
We have not found the cause. The rows with regions also compare two emulators, since only the newer has [queues that drop](uplink.md#the-emulator-first).

## Amid strangers

The target: while [strangers from 64 addresses](../internal/lab/bench/README.md#the-traffic) hold both ports of every node, a restarted validator votes within 3 s, and
the p99 of posts with a token or a signature stays within 0.5 s of the same traffic alone. **Without TLS both are met. With TLS and two attacked nodes on two cores, both are met in six runs of six on a quiet machine; on a busy one, posts missed in one run of three.
With five attacked nodes on two cores, posts miss by far. Memory is far above T10.**

### With TLS, on two cores

```
taskset -c 11,12 barge bench --binary PINNED --followers 1 --public --tls --restarts 5 --posts 1000 --seed N [--signed] [--strangers 64 --attacked v000,f000]
```

Four validators and a follower, on loopback. `PINNED` is a script that starts the two attacked nodes, of which the follower takes every post, on two other cores.
Their strangers, the other validators and the bench share the two cores that the command names.

**On a quiet machine,** `d5d8b84`. A 32-core VM ran seven networks at a time, each with four cores and a network namespace of its own. The strangers made 880,000 to 960,000 connections to each attacked node.
Every post was saved at its first attempt, no read failed, no round was lost, and the bench sent no post more than 0.03 s late.

| Seed | Posts | p99 alone (s) | p99 amid strangers (s) | Longest wait amid strangers (s) | The attacked validator's restart to vote (s) | Peak memory (MB) |
|---|---|---|---|---|---|---|
| 1 | With a token | 2.00 | **2.00** | 2.57 | 0.83, 1.90 | 335 |
| 2 | With a token | 1.79 | **1.83** | 2.35 | 0.85, 0.87 | 348 |
| 3 | With a token | 1.82 | **1.89** | 2.35 | 0.85, 0.82 | 353 |
| 1 | Signed | 2.00 | **2.02** | 2.58 | 0.85, 0.90 | 344 |
| 2 | Signed | 1.84 | **1.88** | 2.39 | 0.88, 0.90 | 360 |
| 3 | Signed | 1.86 | **1.92** | 2.39 | 0.90, 1.85 | 352 |

**On a busy 32-core machine,** `aaa6522`, which is earlier. The strangers made 760,000 to 970,000 connections to each, and every post was saved. The three runs without strangers were made side by side.

| Seed | Posts | p99 alone (s) | p99 amid strangers (s) | Posts retried | Reads that failed | The attacked validator's restart to vote (s) | Peak memory (MB) |
|---|---|---|---|---|---|---|---|
| 1 | With a token | 2.03 | **2.19** | 0 | none | 0.84, 1.76 | 351 |
| 2 | With a token | 1.82 | **7.56, a miss** | 9 | 0.7% | 0.83, 0.70 | 331 |
| 3 | Signed | 1.89 | **2.02** | 0 | none | 0.80, 0.83 | 355 |

The slowest posts of seed 2 were all due within three seconds, and the bench itself sent some 2.8 s late. Eight minutes after that run another program was found on the same four cores, so it may have been disturbed.
That is not proven: the same seed met the target on the quiet machine, but with later code. Before the [two changes](api-limits.md#handshakes-on-two-cores) that led to `aaa6522`, seed 1 gave 5.51 s, and 12% of reads failed.

**Two setups that miss.** These six runs were made side by side on another 32-core VM, with seeds 1, 2 and 3, of which the last is signed. Its host was busy: the cores waited 851 s for it and ran for 9,385 s, where the quiet machine's waited 15 s and ran for 11,749 s.
Every post was saved, and every restarted validator voted within 1.9 s.

| Setup | p99 amid strangers (s) | Posts retried | Reads that failed | Rounds lost |
|---|---|---|---|---|
| As above, with `71a29fb`, before the two changes | **6.22, 8.16, 9.86** | 123, 105, 149 | 16, 13, 15% | Not counted |
| `d5d8b84`, with all five nodes attacked and all five on two cores; the bench and the strangers on four others | **58.1, 39.3, 26.9** | 175, 90, 89 | 57, 45, 60% | 8, 8, 9 |

Strangers cost a node most of a core if it has one. The five nodes had 0.4 of a core each, and together used 1.8 to 1.9 s of CPU for each block, so the two cores were full. The ten slowest posts of each run were due in its first 32 s.
The miss is not only the host's. On a quiet VM, four runs of that setup side by side, of 70 s with a token (seeds 1 and 11, about 215 posts), had a p99 of **8.1 and 10.5 s** with `aaa6522`, and of **10.8 and 16.2 s** with `cb1a4a2`.
They lost no post and kept a block a second. An earlier run of 70 s (seed 11) had a p99 of 2.14 s against an ideal 2.11, and restarts of 0.44 to 0.78 s.
It shared its cores with other work, which may have slowed its strangers.
Two more runs of `71a29fb` were the seventh network on the quiet machine. A mistake in our script lost their figures.

### Without TLS

These runs are from before a sequencer's address stood apart from other strangers.

```
barge bench --followers 1 --public --restarts 3 --posts 1000 --seed N [--signed] [--strangers 64]
```

Four validators and a follower of `6ce6a6a`, on loopback on one quiet 32-core machine, with seeds 1, 2 and 3. Six networks ran side by side. Each attacked one was pinned to seven cores and its
strangers to three more, which they kept 90 to 96% busy. The three that were left alone shared two cores. The strangers made about 900,000 connections to each node, and every post was saved.

| Posts | Strangers | p99 (s) | Posts retried | Restart to vote, nine times (s) | Reads that failed | Highest peak of memory (MB) |
|---|---|---|---|---|---|---|
| With a token | none | 2.14, 1.81, 1.86 | 0 | 0.85 to 1.09 | none | 73, 73, 71 |
| With a token | 64 | **2.16, 1.85, 1.96** | 14, 6, 4 | **0.46 to 0.94** | 22, 23, 19% | 315, 352, 353 |
| Signed | none | 2.17, 1.83, 1.85 | 0 | 0.86 to 0.99 | none | 71, 73, 72 |
| Signed | 64 | **2.37, 1.86, 1.90** | 12, 16, 4 | **0.27 to 0.96** | 20, 21, 18% | 318, 328, 334 |

The 200 reads a second all come from one address and show no token. Nearly all that failed lost their connection. Those that were answered had a p99 of 0.5 to 0.7 s, against at most 0.04 s alone.
The attack costs each node most of a core.

`d4fbc82` was measured only on a machine overloaded with other work, with tokens. Its p99 was 2.00, 1.84 and 1.85 s alone, and 22.84, 21.30 and 19.48 s amid strangers. No restarted validator voted within 20 s, and 38 to 40% of reads failed.
On that machine the mended `47c8c9e` missed the target too: 2.64 to 4.87 s in six runs made side by side, and 1.85 s in one made alone.

## Amid members that flood

The target: while followers and up to a third of the validators [flood posts and offers](../internal/lab/bench/README.md#the-traffic), the p99 of sequencers with shares stays within 1 s of the same traffic alone, and every slot is filled.
**The wait is met in two runs of three. The slots are not all filled in any.** Every post was saved at its first attempt.

```
barge bench --signed --validators 31 --wan --posts 1000 --seed N --followers 10 --flooders 5
```

This is `0448554` on one quiet 32-core machine. Ten validators and five followers flood. The runs alone have `--followers 5` and no `--flooders`, which is now written `--flooding-validators 10 --flooding-followers 5`.
The two networks of seed 1 ran side by side, and then the four of seeds 2 and 3, each pinned to its own cores. The flooders share the cores of the network that they attack.

| Seed | Flood | Cores, and how busy | p50 (s) | p99 (s) | Ideal p99 (s) | Longest wait (s) | Blobs a second, of 6 | CPU a block, honest validator (ms) |
|---|---|---|---|---|---|---|---|---|
| 1 | no | 5, 38% | 0.97 | 2.72 | 2.66 | 5.12 | 3.01 | 42 |
| 1 | yes | 27, 60% | 1.32 | **3.32 (+0.60)** | 2.38 | 5.86 | 5.54 | 363 |
| 2 | no | 3, 50% | 1.08 | 2.10 | 1.80 | 2.52 | 2.98 | 31 |
| 2 | yes | 13, 90% | 1.44 | **3.08 (+0.98)** | 1.82 | 3.43 | 4.98 | 271 |
| 3 | no | 3, 51% | 1.15 | 2.50 | 2.06 | 3.26 | 3.12 | 33 |
| 3 | yes | 13, 86% | 1.61 | **3.62 (+1.12)** | 2.06 | 4.63 | 5.06 | 274 |

Most of the added wait comes before the proposer names the blob. An honest validator takes about nine times its usual CPU, receives 3.5 to 3.6 bytes for each one saved, and peaks at 93 MB at most.
Seeds 2 and 3 were short of cores on both sides, so they are rougher than seed 1. Two trials of 40 s before the last fixes to the queue, with 122 posts each, had a longest wait of 4.40 s on 16 cores, and saved nothing on 8. The eight cores were not tried again.

## Amid followers that sync without end

The target: the p99 stays within 0.5 s of the same traffic alone, through drop-tail queues of 100 ms. **It is met in the one run that had enough cores.**

```
barge bench --validators 31 --wan --history 12 --history-blobs 6 --history-blob-size 131072 --posts 1000 --seed 1 --followers 15 --syncers 10
```

This is `1a74a25` on one quiet 32-core machine. The run alone has `--followers 5` and no `--syncers`. The two ran side by side, each pinned to its own cores, and every post was saved.

| [Syncers](../internal/lab/bench/README.md#scenarios) | Cores | p50 (s) | p99 (s) | Ideal p99 (s) | Seal to commit p50 / p99 (s) | Each node sent the syncers | CPU a block, validator (ms) |
|---|---|---|---|---|---|---|---|
| None | 5 | 0.98 | 2.55 | 2.70 | 0.244 / 0.354 | | 42 |
| 10 | 27 | 0.94 | **2.87** | 2.55 | 0.237 / 0.284 | 78 Mbit/s | 209 |

The nodes, the emulator and the syncers together kept 14 cores busy. **With too few cores the network collapses.** We first ran seeds 1, 2 and 3 of `66e8ae2` side by side, with five more honest followers and seven cores each.
Those were 95% busy, and 825, 808 and 839 of the 1,000 posts were never saved. The three runs alone beside them shared 11 cores and were starved too: their load was sent up to 0.3 s late, and their p99 was 5.54, 3.25 and 3.96 s.
Sync is paced by the uplink, and not by the processor. [The journal](uplink.md#measured) has smaller runs, with that pacing and without.

## With 39 liars

The target, in the simulator with 120 validators in five regions: at most three honest proposers' rounds in any height, the liars' share of blocks at most
5 points over their 32.5% of the power, and a p99 within 3 s of an ideal in which their blocks are empty. **The first two are met. The third is missed.**

```
internal/lab/adversary/lean.sh /tmp/adversary
/tmp/adversary -test.run TestMeasure -genome FILE
```

Each row is one run of `c2d4823`, with 1,000 posts and seed 1. Time is simulated, so the machine does not matter. No honest proposer's round was lost in any of them, and every post was saved.

| The liars | Honest rounds | Their blocks | p50 | p99 | Ideal p99 | Longest height |
|---|---|---|---|---|---|---|
| Propose empty blocks, relay nothing and vote nil at once (`nil-votes`) | 1 | 32.5% | 2.05 s | **9.80 s** | 6.70 s | 1.95 s |
| Drag out their own rounds (`open/wasted-turns`) | 1 | 1.3% | 1.63 s | **20.98 s** | 2.53 s | 5.07 s |

[The journal](adversary.md#figures-from-when-origins-spread-blobs) has the same runs from when origins spread blobs.

A liar's round can last 3 to 5 s, and each of the 39 gets one before it is put last, so that miss is the timeouts'. Shorter ones narrow it, but do not close it:

| Timeouts, at `4f3c6d0` | `wasted-turns`: p99, ideal, liars' blocks | `nil-votes`: p99, ideal |
|---|---|---|
| As they are | 10.86 s, 2.28 s, 1.2% | 9.81 s, 6.70 s |
| The wait for votes halved | 7.95 s, 2.28 s, 1.2% | 9.53 s, 6.70 s |
| That, and the waits for a seal, blobs and locks cut by a third or more | 7.96 s, 2.37 s, 4.8% | 9.81 s, 6.70 s |

Both shorter settings break the argument that bounds the honest rounds, so neither was kept: see [the journal](progress.md#what-a-liars-own-round-costs).

### And a flood

The sequencers now sign their posts, in namespaces with shares, and the liars [flood the proposers](../internal/lab/adversary/README.md) as well (`-registered -flood`).
**The rounds and the share are met, and no honest proposer's round was lost. The p99 is missed wherever the liars use their own turns.** Each row is one run of `c2d4823`, with 1,000 posts and seed 1, all of them saved.

| The liars | Honest rounds | Their blocks | p50 | p99 | Ideal p99 | Longest height |
|---|---|---|---|---|---|---|
| Copy the honest origins' offers and never deliver (`stolen-offers`) | 1 | 0% | 1.25 s | 3.16 s | 2.28 s | 1.36 s |
| Relay nothing and propose late (`withheld-shards`) | 1 | 0.3% | 1.32 s | **6.21 s** | 2.31 s | 4.88 s |
| Deal the shards of two streams (`two-streams`) | 1 | 18.8% | 2.44 s | **13.91 s** | 5.25 s | 3.46 s |
| Show a commit to only some (`framing`) | 1 | 31.5% | 2.76 s | **21.24 s** | 12.03 s | 2.44 s |
| `nil-votes` | 1 | 31.9% | 3.25 s | **20.54 s** | 10.62 s | 1.78 s |
| `open/wasted-turns` | 1 | 2.2% | 2.50 s | **25.70 s** | 3.31 s | 8.42 s |

When a third of the blocks are empty, the rest carry four blobs a second. The ideal gives all four to the sequencers, who need three, but the flood is entitled to the commons' half a blob.
We take that to be why the flood adds so much to `nil-votes`, and have not tested it. These runs have small blobs. Runs with full ones are tests of eight heights or more, and are not timed.

## Payloads

The target: one sequencer posts payloads of 1 and 8 MiB, one at a time, on an idle chain, and each is saved within 2 s more than its blocks take. **It is met.** There are [newer runs](#payloads-again).

```
barge bench --payloads 5 --validators 31 --followers 5 --wan --seed N
```

Real processes of `195fb98` over five emulated regions, with seeds 1, 2 and 3, one run after another. **The 32-core machine was shared with other work**: its load average was 21 to 47.
The sequencer reaches its follower over loopback, so the upload itself costs nothing here; 8 MiB would take 0.7 s at 100 Mbit/s. [The figures](../internal/lab/bench/README.md#scenarios) are in seconds.

| Payload, cut by | Its blocks take | Fastest and slowest of five, in each run | Worst beyond its blocks |
|---|---|---|---|
| 1 MiB, the node | 2 | 2.67 to 3.10; 2.51 to 3.40; 2.64 to 3.46 | **+1.10, +1.40, +1.46** |
| 1 MiB, the client | 2 | 2.71 to 3.36; 2.54 to 3.42; 2.54 to 3.05 | **+1.36, +1.42, +1.05** |
| 8 MiB, the node | 11 | 11.57 to 12.41; 11.60 to 12.45; 11.56 to 12.41 | **+1.41, +1.45, +1.41** |
| 8 MiB, the client | 11 | 11.61 to 12.51; 11.78 to 12.53; 11.56 to 12.50 | **+1.51, +1.53, +1.50** |

One second of that is the block that the manifest has to itself. Reading a payload back at another follower took at most 0.08 s. A trial run before these, with three of each, was within +1.42 s.
Beside other traffic a payload takes longer, and [delays that traffic](payloads.md#feeding).

## Since only the proposer spreads blobs

[The way of a post](../docs/posts.md) has changed since the runs on VMs above. It survives floods and outages that stopped `6060c07`, and when nothing fails it is a little slower.

### On 120 VMs, beside the old way

Two networks ran side by side, each of 120 validators on one-core VMs and 20 followers on five two-core VMs, with [the usual links](#the-machines). The two builds had the same seed, and swapped networks between runs.
`6060c07` has the `barge bench` and the flooder of `bf7c524`, so each build is flooded in its own messages. These VMs are fully busy at about 50 Mbit/s, since their network is tunnelled on their one core.
Times are in seconds, and CPU is an honest validator's milliseconds for each block. No answer was wrong.

```
barge bench --dir net --host NAME --start-at TIME --out run --signed --seed N FLAGS     # on every VM
```

**Healthy** (`--duration 90s`, about 295 posts, seeds 1 to 3). The target is a mean no worse than before. **It is missed, by 0.1 s or a little more,** and CPU is up by a fifth.
A post now crosses to the proposer before it is spread, and each batch costs every validator a message to every other. With the eager pace the spread can no longer hide behind the wait for a tick, and delays the prevotes by about 85 ms.

| Pace | Build | Mean | Mean above ideal | p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| Steady | `6060c07` | 1.09, 1.14, 1.12 | 0.31, 0.39, 0.37 | 1.07, 1.09, 1.09 | 2.55, 2.54, 2.45 | 65, 67, 65 |
| Steady | `128c908` | 1.11, 1.11, 1.22 | **0.45, 0.43, 0.48** | 1.05, 1.04, 1.17 | 2.69, 2.28, 2.40 | 79, 81, 81 |
| Eager | `6060c07` | 0.65, 0.66, 0.67 | | 0.64, 0.65, 0.65 | 1.24, 1.12, 1.16 | 51, 49, 52 |
| Eager | `128c908` | **0.77, 0.81, 0.83** | | 0.74, 0.76, 0.75 | 1.69, 1.55, 1.67 | 62, 61, 63 |

One run of 300 s at `5381efd`, with the steady pace and 876 posts, had a mean of 1.14 s and a p99 of **3.38 s**, where the ideal was 2.32 s. It had no run of `6060c07` beside it.

**Flooded for five minutes** by 39 validators and five followers (`--duration 300s --drain 30s --flooding-validators 39 --flooding-followers 5`).
The target is a p99 within 1 s of the healthy one, no slot left empty while a post waits, and at most twice the CPU. **Every post is saved and the chain keeps its pace, but the p99 and the slots are missed in every run, and the CPU in two.**
The slowest posts come where rounds are lost. A full block takes these VMs most of a second while 39 relays are mute, so the chain is slow to make up for one. We have not told apart honest proposers' lost rounds from the flooders' own.

| Flooders | Seed | Build | Unsaved | p50 | p99 | Ideal p99 | Longest wait | Blocks a second | Rounds lost | Empty slots | CPU |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Reconnect | 1 | `6060c07` | 876 of 876 | | | | | 0.07 | 40 | 126 | 5,112 |
| Reconnect | 1 | `1c24f76` | **0** | 1.99 | **13.5** | 2.59 | 23.8 | 1.00 | 13 | 13 | 176 |
| `--flooders-stay` | 2 | `6060c07` | 879 of 887 | | | | | 0.08 | 51 | 123 | 4,826 |
| `--flooders-stay` | 2 | `5381efd` | **0** | 1.95 | **7.0** | 1.83 | 7.7 | 1.00 | 8 | 10 | 113 |
| Reconnect | 3 | `6060c07` | 944 of 944 | | | | | 0.06 | 37 | 120 | 5,821 |
| Reconnect | 3 | `5381efd` | **0** | 1.83 | **6.2** | 2.10 | 9.0 | 1.00 | 14 | 22 | 158 |
| `--flooders-stay --flooders-thrifty` | 1 | `5381efd` | **0** | 1.82 | **13.0** | 2.31 | 20.0 | 1.00 | 17 | 42 | 111 |

**A minute without a quorum** (`--duration 150s --drain 15s --outage 60s --outage-at 5s`; seeds 1 and 3 also `--kill-validators 12 --kill-at 0s`). The target is that no round is lost after the first block,
no wait is 10 s longer than the outage, and waits are normal 20 s after the heal. **The longest wait is met, the rounds in two runs of three, and the 20 s in none.**
These VMs commit a full block in about 0.65 s, so the backlog drains at some six blobs a second.

| Build | Unsaved at the end, of about 480 | Rounds lost | Longest wait | Waits normal after | Received for each byte |
|---|---|---|---|---|---|
| `6060c07` | 38, 67, 57 | 9, 9, 7 | | never | 12.7, 14.5, 12.7 |
| `1c24f76` | **0, 0, 0** | **1, 0, 0** | **68.5, 65.2, 66.8** | **37, 49, 36** | 2.1, 2.3, 2.1 |

### On the Tidewater network

These are **single runs** with seed 1, one after another on the same 220 VMs. A healthy run has about 250 posts, so its p99 is the third worst post.
They show where the targets stand, and do not settle small differences. No answer was wrong. [The journal](tail.md) has the bottlenecks.
Each row is one job of [the scripts](../bench/machines/README.md), with signed posts; `d4fbc82` has no signatures. "Later" is `836b779` with the change of `0626386`.

| Job | Build | Mean | Mean above ideal | p50 | p99 | Ideal p99 | Seal to commit p50 / p99 | Rounds lost | CPU: validator, follower |
|---|---|---|---|---|---|---|---|---|---|
| `steady`, 80 s | `d4fbc82` | 1.05 | 0.38 | 1.00 | 2.00 | 1.64 | 0.28 / 0.39 | 0 | 73, 16 |
| | `9f2a6e2` | 1.18 | **0.52** | 1.11 | **2.31** | 1.88 | 0.29 / 0.80 | 0 | 67, 19 |
| | `de689ef` | 1.21 | **0.53** | 1.21 | **2.55** | 1.88 | 0.28 / 0.86 | 0 | 67 |
| `eager`, 60 s | Later | 0.88 | | **0.88** | **1.75** | | 0.33 / 0.65 | 0 | 51 |
| `f5`: 1% loss, 60 s | Later | 1.24 | 0.59 | 1.21 | **2.63** | 1.85 | 0.28 / 0.75 | 0 | 67 |
| `f4`: 39 validators killed, 60 s | Later | 1.94 | 1.14 | 1.74 | **4.78** | 2.00 | 0.50 / 1.52 | 2 | 109 |
| `f2`: Tokyo cut off for 90 s; the others' posts | `9f2a6e2` | 1.20 | 0.40 | 1.03 | 2.88 | 2.79 | 0.34 / 1.08 | 0 | |
| `h1`: 39 validators flood, 300 s | `9f2a6e2` | 3.94 | 3.26 | 2.74 | **14.2** | 2.57 | 0.77 / 2.11 | 11 | 209 |

Every post of those runs was saved. **All of these targets are missed,** except that a region's absence and return did not slow the others.

| | Target | Measured |
|---|---|---|
| W1 | Mean within 0.3 s and p99 within 0.25 s of ideal | 0.52 and 0.53 s; 0.43 and 0.67 s. The mean is 0.14 s worse than at `d4fbc82` |
| W2 | Eager: p50 0.5 s, p99 0.9 s | 0.88 and 1.75 s |
| F2 | A region's validators vote 6 s after the heal, and all its nodes are at the tip in 10 s | 19.4 s. Not all were at the tip when the run ended, 23 s after the heal |
| F3 | After a minute without a quorum no round is lost, and waits are normal in 20 s | With a tenth of the nodes gone, two rounds were lost at `9f2a6e2`. With all there and `--clients`, one was lost later. Blocks came again after 1.6 and 1.5 s, but **13 and 12 of 407 posts were still waiting** when the runs ended, 65 s after the heal |
| F4 | With 39 validators killed, p99 within 0.7 s of ideal | 2.8 s |
| F5 | With 1% loss, p99 within 0.5 s of ideal | 0.78 s. The eager pace with loss was not run |
| H1 | Under the flood, p99 within 1 s of the healthy one, no empty slots, twice the CPU | 12 s more, 2 empty slots, three times the CPU. **The chain made 0.71 blocks a second,** where the earlier builds above kept their pace |

Under the flood, every post that more than three honest blocks passed over was beyond its rollup's share. The slowest posts were those, and the ones that met a gap of 6.8 s.

### On one machine

The other targets were measured with real processes, with seeds 1, 2 and 3. They had cores of their own on **a 32-core machine that was busy with other work**, so the networks are smaller than the targets ask. No answer was wrong.

From [bytes with full blocks](#bytes-with-full-blocks) on, the runs had five cores at most, and every post was saved. Some of those of payloads, failing proposers, sixty blobs and the traffic without syncers shared theirs for a time with builds and simulations at idle priority.
`de689ef` there has the bench of `e706c10`. A p99 of 340 posts is given for each run, and the one that counts is that of all three together.

### Too little CPU

The target: 50 validators and 10 followers share one core at 3 blobs a second for a minute. Every post is saved, and validators receive at most 2.5 bytes for each. **It is met, since [the waits follow the network](timeouts.md).**

```
barge bench --binary PINNED --validators 50 --followers 10 --duration 60s --retention 60s --seed N
```

`PINNED` is a script that starts each node on the same core, and the bench had another. A post counts as unsaved 30 s after the load's end.
The machine's other cores were busy, which slows this one by a varying amount: a block cost a validator between 24 and 38 ms in the last six runs.

| Build | Seed | Posts unsaved | Received for each byte | Blocks a second | Rounds lost | Wait p50 / longest (s) |
|---|---|---|---|---|---|---|
| `df7cee2`, fixed timeouts | 1 | **113 of 182** | **5.74** | 0.16 | 14 | |
| | 2 | **107 of 189** | **3.74** | 0.26 | 15 | |
| With every timeout of a round tripled (not kept) | 3 | **69 of 188** | **2.62** | 0.37 | 5 | |
| Waiting for the seal while shards keep coming | 1 | **75 of 182** | **3.84** | 0.23 | 11 | |
| `e09bd9a`, fixed timeouts | 1 | **110 of 182** | **4.69** | 0.23 | 14 | |
| `8b8da96` | 1 | 0 of 182 | 2.00 | 0.57 | 0 | 4.3 / 32.9 |
| | 2 | 0 of 189 | 2.07 | 0.72 | 1 | 2.8 / 13.8 |
| | 3 | 0 of 188 | 2.06 | 0.49 | 2 | 5.2 / 24.8 |
| `f4fd04c` | 1 | 0 of 182 | 2.04 | 0.59 | 1 | 4.2 / 26.4 |
| | 2 | 0 of 189 | 1.99 | 0.53 | 1 | 4.7 / 17.6 |
| | 3 | 0 of 188 | 2.16 | 0.45 | 2 | 9.8 / 30.8 |

The core carries 2.4 to 2.9 blobs a second, a little less than the load, so a backlog grows while the load lasts. It is the votes and shards of all with all that cost that much.
With 31 validators, and the bench on their core, `df7cee2` saved every post of the three seeds: 2.05, 2.03 and 2.22 bytes for each, 5, 2 and 5 rounds lost, and longest waits of 20.7, 8.7 and 23.8 s.

### Bytes with full blocks

T8 allows validators 2.5 bytes received for each byte saved, and followers 1.1. **It is met on average, with 70 validators.** This is `7f210be` on five cores and a RAM disk. With 120 validators on nine cores, `df7cee2` had 2.06 to 2.08 and 1.06 to 1.09.

```
barge bench --validators 70 --followers 10 --retention 15s --saturate --duration 20s --seed N
```

| | Mean | The worst node |
|---|---|---|
| Validators | **1.96, 1.96, 1.95** | 2.12, 2.13, 2.19 |
| Followers | **1.03, 1.04, 1.06** | 1.06, 1.06, 1.16 |

### Sixty blobs a block

T18 asks for 0.995 blocks and 59 blobs a second, and at 30 blobs a second for a p99 within 0.8 s of ideal. **It is met with 16 validators**, by `7f210be` on five cores and a RAM disk.
That commit has not been run so with 120, or for ten minutes. [The journal](room-to-grow.md) has the same network at 120 blobs a block.

```
barge bench --validators 16 --followers 5 --wan --mbit 1000 --retention 8s --max-blobs 60 --seed N FLAGS
```

| Flags | Result | CPU a block, validator (ms) |
|---|---|---|
| `--saturate --duration 30s`, one run | **1.000 blocks and 60.0 blobs a second** | 118 |
| `--rate 30 --posts 1000` | p99 1.37, 1.36, 1.35 s, which is **+0.37, +0.37, +0.36 s** | 73, 71, 85 |

### Syncers again

[The target](#amid-followers-that-sync-without-end) is a p99 within 0.5 s of the same traffic alone. **It is met with 10 validators,** by `de689ef`.

```
barge bench --validators 10 --wan --history 12 --history-blobs 6 --history-blob-size 131072 --posts 340 --seed N --followers 8 --syncers 6
```

The runs alone have `--followers 2` and no `--syncers`, and had one core. The others came after them, on five. Each node sent the syncers 77 to 78 Mbit/s, and no round was lost.

| | p99 of all (s) | p99 of each (s) | Ideal p99 (s) | Mean above ideal (s) |
|---|---|---|---|---|
| Alone | 2.13 | 2.36, 1.91, 1.85 | 2.92, 2.21, 2.10 | 0.13, 0.17, 0.18 |
| Amid syncers | **2.02** | 2.39, 1.92, 1.94 | 2.90, 1.81, 2.07 | 0.10, 0.20, 0.14 |

### Payloads again

[The target](#payloads) allows 2 s beyond a payload's blocks. **It is met,** by `de689ef` on two cores. The signed payloads go to a registered namespace whose share is a thirtieth of a blob a second.

```
barge bench --payloads 3 --validators 31 --followers 5 --wan --seed N [--signed]
```

| Worst of three, beyond its blocks (s) | 1 MiB | 8 MiB |
|---|---|---|
| Cut by the node | **+1.10, +1.15, +1.22** | **+0.79, +0.52, +0.93** |
| Cut by the client | **+1.07, +1.11, +1.13** | **+0.92, +1.01, +0.79** |
| Cut and signed by the client | **+1.12, +1.34, +0.92** | **+0.99, +1.50, +1.32** |

### Failing proposers, and a lost quorum

T5 allows no gap over 2.5 s, and a p99 within 1.5 s of ideal, while a proposer fails every 20 s. **It is met, but the gap only just: with more freezes, some gaps are over.** This is `de689ef` on two cores, with five faults a run.

```
barge bench --validators 31 --followers 5 --wan --posts 340 --retention 60s --proposer-fault FAULT --seed N
```

| Fault | Longest gap (s) | At one follower (s) | p99 above ideal, of all (s) | Of each (s) |
|---|---|---|---|---|
| `kill` | **1.54, 1.38, 1.46** | 1.58, 1.43, 1.50 | **-0.15** | +0.34, -0.25, +0.46 |
| `freeze` | **2.31, 2.44, 2.43** | 2.37, 2.50, 2.65 | **+1.06** | +1.30, -0.10, +1.16 |

A proposer that freezes after it has opened its round is waited for until 0.75 s after its seal was due. That can be 1.25 s after the parent's, and a second round then follows.
To meet that case more often, 15 validators and 5 followers ran on one core with `--duration 100s --reads 20 --proposer-fault freeze --fault-every 6300ms`, each seed with both commits in turn.
The longest gaps were 2.43, **2.57 and 2.53 s** at `7f210be`, and 2.32, 2.46 and **2.66 s** at `e09bd9a`, which holds a block open for less long. A first run of `7f210be`, of 130 s with seed 4, had **2.62 s**.

T7 asks for a commit within 3 s of the heal, after a minute without a quorum. **It is met: 1.85, 0.75 and 1.88 s,** with no round lost afterwards. Commit and cores are as above, and the cut is the emulator's.

```
barge bench --validators 31 --followers 5 --wan --rate 1 --cut us-east,us-west --outage 1m --outage-at 3s --duration 75s --seed N
```

### Catching up and restarting

These are [benchmarks of package `test`](../test/README.md#benchmarks), at `7f210be`. [The journal](sync.md#measured) has longer runs of earlier commits, and [the section on memory](#processor-time-and-peak-memory) has T11 and T12 on more cores.
T12 has not been measured since: one attempt at `7f210be` ran out of disk while it wrote the history.

| | Target | Benchmark, and cores for all its nodes | Three runs | Peak memory (MB) |
|---|---|---|---|---|
| T11 | 80% of an emulated 100 Mbit/s link | `CatchUpFull/100Mbit -full-blocks 1000`, one | **95, 96, 94%** | 60, 62, 62 |
| T11 | Half the speed of copying, hashing and syncing | `CatchUpFull/loopback -full-blocks 2000`, five | **56, 58, 51%**: 419, 478, 447 MB/s | 67, 69, 68 |
| | | The same with 3,000 blocks | **48 (a miss), 53, 55%**: 373, 430, 453 MB/s | 69, 71, 68 |
| | | The same at `e09bd9a`, in turn with those | 59, 61, 61%: 449, 461, 479 MB/s | 90, 90, 90 |
| T13 | Serving within 2 s of `kill -9` with 18 days of heights | `RestartWith18Days`, two | **0.07, 0.10, 0.07 s**; cold reads have a p99 of 6.7, 6.0, 8.1 ms | 77, 80, 79 |

**On loopback, catching up has become a tenth slower, and on five cores it barely meets its target.** The node there has two threads. The likely cause is that sync's window and batch were halved to keep a follower under 80 MB; we did not try the two apart from the other changes.

## When a sequencer's node fails

The target (F1) is a 503 within 4 s of a cut and at once from then on, and no post 3 s slower than usual through package `client` with three nodes. **It is met.** [journal/failover.md](failover.md) has the design.

```
barge bench --signed --wan --validators 15 --followers 15 --posts 350 --clients --entry-fault FAULT --seed N
```

All of it ran on three cores of a 32-core VM whose other cores were busy. In each run the busiest sequencer's node fails five times, for 10 s each. The figures are the worst of a run, in seconds, for seeds 1, 2 and 3.
The slowest post is given against its own ideal wait, which is less than its usual one.

| Fault | Commit | First 503 | Later 503s | Slowest post above ideal |
|---|---|---|---|---|
| Cut off | `cc130e3` | **2.61, 2.66, 2.61** | 0.004, 0.011, 0.004 | **1.49, 2.41, 1.63** |
| Frozen | `cc130e3` | | | **2.44, 2.43, 1.58** |
| Killed | `cc130e3` | | | **1.32, 1.35, 1.33** |
| Cut off, before | `53f4549`, seed 1 | none | none | 4.26 |
| Frozen, before | `53f4549`, seed 1 | | | 4.22 |

Every post was saved, and no answer was wrong. An earlier run, of 200 posts and three cuts at `7f9f42d`, gave 2.45 s to the first 503 and 2.61 s above ideal, and made the client begin to compare nodes sooner.

## Processor time and peak memory

These ran on one quiet 32-core VM, not on the Tidewater network. Every post was saved, and no answer was wrong.

**V1** asks for half of `d4fbc82`'s processor time a full block on a validator, and two thirds on a follower. **It is missed.** By the medians, a validator takes 0.75 of it on loopback and 0.99 in five regions, and a follower as much as before.
Each commit ran its own `barge bench`, in turn, with seeds 1, 2 and 3:

```
barge bench --validators 120 --retention 20s --saturate --duration 35s --drain 10s --seed N FLAGS
```

| Flags | Commit | Validator, ms a block | Follower | Seal to commit p50, ms | p99 |
|---|---|---|---|---|---|
| `--followers 400` (one thread each) | `d4fbc82` | 67.3, 64.8, 64.1 | 22.8, 16.2, 16.1 | 174, 166, 162 | 713, 489, 463 |
| | `4546e55` | **47.8, 50.4, 48.3** | **16.8, 17.7, 16.7** | 101, 108, 103 | 358, 383, 356 |
| `--followers 20 --reads 10 --wan` (two) | `d4fbc82` | 79.2, 83.8, 80.1 | 20.2, 22.3, 21.4 | 262, 283, 269 | 323, 359, 335 |
| | `4546e55` | **76.0, 79.4, 79.0** | **20.3, 21.3, 21.6** | 257, 261, 258 | 417, 364, 326 |

In five regions the p99 is longer in two pairs of three. Each is of only 35 blocks, so it is the slowest block's. Two earlier runs of the first row with seed 1 gave `d4fbc82` 72.3 and 74.1 ms, and 24.0 and 24.3 on a follower.

The bottleneck of a validator is its 700 messages a block, most of whose cost is in the kernel, in waking up and in cold caches. That of a follower is hashing, encrypting and writing the bytes.
Sending votes through hubs took a validator to between 0.52 and 0.72, but lets a liar delay others' votes, and was not kept. [The journal](cpu.md) has the profiles and that trial.

**V4** asks that no node ever takes more than T10's 150 MB as a validator and 80 MB as a follower. **It is met in these runs of `4546e55`,** by a follower that catches up only just.
[On the Tidewater network](#on-the-tidewater-network) a validator peaked at 96 MB under a flood, and at 142 MB in a region that returned, whose followers took 64.
Blocks of 240 blobs take far more. The figures are the peak of the worst node, in MB.

| | Validator | Follower | |
|---|---|---|---|
| The first command above | 83, 84, 84 | 43, 43, 43 | |
| The second | 82, 81, 83 | 43, 43, 43 | |
| The second without `--wan`, with `GOMAXPROCS=32`; one run | 93 | 47 | |
| `--signed --wan --validators 30 --followers 45 --cut tokyo --outage 90s --outage-at 2s --duration 110s`, with `GOMAXPROCS=32`; one run | 86 | 49 | |
| [`RejoinAmong120Validators`](../test/README.md#benchmarks), 50,000 heights behind | **123, 125, 123** | | Voting after 24.3, 23.5, 24.6 s |
| `CatchUpFull/loopback -full-blocks 5000` | | **75, 75, 77** | 71, 72, 68% of the speed of a copy; it was 82 to 86% |

A node uses eight threads at most unless `GOMAXPROCS` says otherwise. A follower that is given 32 and catches up at the speed of its disk may pass 80 MB: on a busy machine, a build just before this one reached 93.

## Volume and overload

These runs are of `0626386`, with signed posts, in turn with `d4fbc82` and CometBFT, whose posts are unsigned. No answer was wrong.
Two networks ran side by side, with a VM for each node and [the round trips above](#the-machines), at an MTU of 60,000 and 2 Gbit/s a node. Barge had 30 s of retention.
The tunnels that emulate the network run on the VMs' cores, and took more of them than the nodes did.

| Network | Validators | Followers |
|---|---|---|
| Large | 40 VMs with four cores | 40 with two |
| Small | 40 VMs with one core | 10 with two |

Each run is one job of [the scripts](../bench/machines/README.md#volume), which is `barge bench --saturate` for `full` and `--rate N` for `loadN`:

```
bench/machines/prepare.sh kit BUILD PROGRAM LAYOUT hosts.txt 40 --max-blobs N --retention 30s --mbit 2000   # d4fbc82 has no --mbit
SETUP=19 bench/machines/run.sh kit LAYOUT HOST TIME /var/tmp results BUILD:SCENARIO:SEED:SECONDS           # on every VM
```

### 240 blobs a block

**V2** asks for 240 blobs a block (31 MB/s) on four cores, and 120 on two. **It is met, and `d4fbc82` meets it on these machines too.** What has changed is that a validator takes about a quarter less processor time.
This is the large network, `full` for 45 s with seeds 1, 2 and 3. Every post was saved, and no round was lost.

| A validator's cores; `max_blobs` | Commit | Blobs a second | Seal to commit p99, ms | A validator's CPU, ms a block | A follower's | A validator receives, per byte | Peak MB: validator; follower |
|---|---|---|---|---|---|---|---|
| Four; 240 | `0626386` | **239.8, 239.8, 239.9** | 300, 314, 381 | 512, 480, 480 | 312, 276, 268 | 1.92, 1.92, 1.91 | 306, 305, 347; 112, 180, 133 |
| | `d4fbc82` | 240.0, 240.0, 239.9 | 321, 290, 300 | 696, 647, 667 | 308, 283, 274 | 2.02, 2.02, 2.02 | 498, 513, 540; 282, 235, 223 |
| Two; 120 | `0626386` | **120.1, 120.0, 120.1** | 308, 314, 319 | 223, 236, 229 | 141, 142, 147 | 1.92, 1.92, 1.92 | 208, 191, 195; 77, 74, 75 |
| | `d4fbc82` | 120.0, 119.9, 119.9 | 301, 308, 316 | 308, 316, 317 | 135, 135, 135 | 2.03, 2.03, 2.03 | 260, 243, 249; 93, 89, 89 |
| Two; 240, one run | `0626386` | **239.9** | 355 | 416 | 278 | 1.91 | 319; 108 |

"Two" means the same four-core VMs, with the node and the bench held to two cores by `taskset`. The tunnels could use the other two, which flatters those rows.
At 120 a whole VM, tunnels included, used 0.8 to 1.0 cores in the median, and the busiest up to 1.95. At 240 on four cores that was 1.4 to 1.5, and 2.6.

### Twice what the machines carry

**V3** asks that a network which is offered twice its limit saves 90% of its best rate, and that validators receive at most 2.5 bytes for each one saved.
**The rate is missed, at 84 to 87%. The bytes are met, and the chain no longer collapses.**
This is the small network with `max_blobs` 255, `load240` for 90 s, and seeds 1, 2 and 3. A build's best rate is the best of any of its runs on these machines, so 240 is 2.1 and 2.0 times that.

| Commit | Best rate | Blobs saved a second | Of its best | A validator receives, per byte | Rounds lost | Longest gap, s | Peak MB: validator; follower |
|---|---|---|---|---|---|---|---|
| `0626386` | 113.2 | 95.5, 97.1, 98.0 | **84, 86, 87%** | **2.19, 2.20, 2.16** | 0, 0, 0 | 3.4, 3.6, 2.9 | 523 / 570 / 522; 849 / 978 / 997 |
| `d4fbc82` | 121.0 | 10.6, 12.4, 8.6 | **9, 10, 7%** | **17.37, 14.80, 19.58** | 18, 17, 17 | 37.5, 35.0, 32.7 | 1,878 / 1,589 / 1,429; 1,022 / 936 / 973 |

![Blobs saved against blobs offered, on one-core validators](plots/overload.svg)

These are all the other runs on that network, sorted by load. Those with a rate had `max_blobs` 255 and lasted 50 s, and the saturated ones 40 s. Each is one run, with seed 1 unless it says otherwise.
A saturated run's blobs are all full, and the others' are 5% smaller on average.

| Load | Commit | Blobs a second | Blocks a second | Rounds lost | Received per byte | Wait p50, s | Seal to commit p50, s | The median validator's VM is busy | Peak MB: validator, follower |
|---|---|---|---|---|---|---|---|---|---|
| 45 a second | `0626386` | 45.2 | 1.00 | 0 | 1.93 | 0.9 | 0.29 | 41% | 111, 55 |
| 45 a second | `d4fbc82` | 45.2 | 1.01 | 0 | 2.08 | 0.9 | 0.25 | 54% | 91, 64 |
| 90 a second | `0626386` | 90.9 | 1.00 | 0 | 1.93 | 1.1 | 0.34 | 63% | 186, 80 |
| 90 a second | `d4fbc82` | 91.2 | 1.00 | 1 | 2.11 | 1.1 | 0.29 | 83% | 122, 84 |
| 120 a second | `0626386` | 113.2 | 0.61 | 0 | 1.96 | 6.0 | 0.70 | 74% | 341, 215 |
| 120 a second | `d4fbc82` | 121.0 | 1.00 | 0 | 2.10 | 1.4 | 0.36 | 93% | 209, 145 |
| 180 a second | `0626386` | 99.4 | 0.54 | 0 | 2.10 | 20.5 | 0.60 | 67% | 403, 447 |
| 180 a second | `d4fbc82` | 34.7 | 0.17 | 14 | 6.40 | most unsaved | 1.45 | 98% | 905, 559 |
| Saturated, `max_blobs` 64 | `d4fbc82` | 64.0 | 1.00 | 0 | 2.04 | | 0.24 | 51% | 166, 84 |
| Saturated, `max_blobs` 80 | `0626386` | 80.0 | 1.00 | 0 | 1.92 | | 0.24 | 57% | 163, 72 |
| Saturated, `max_blobs` 80 | `d4fbc82` | 80.0 | 1.00 | 0 | 2.07 | | 0.24 | 64% | 221, 116 |
| Saturated, `max_blobs` 96 | `0626386` | 89.5 | 0.96 | 0 | 1.94 | | 0.47 | 68% | 168, 103 |
| Saturated, `max_blobs` 96 | `d4fbc82` | 99.1 | 1.03 | 1 | 2.19 | | 0.24 | 69% | 273, 143 |
| Saturated, `max_blobs` 128 | `0626386` | 105.6 | 0.84 | 0 | 1.86 | | 0.53 | 75% | 214, 142 |
| Saturated, `max_blobs` 128, seed 2 | `0626386` | 108.2 | 0.89 | 0 | 1.87 | | 0.52 | 73% | 200, 113 |
| Saturated, `max_blobs` 128 | `d4fbc82` | 72.2 | 0.56 | 16 | 3.93 | | 0.67 | 86% | 491, 148 |
| Saturated, `max_blobs` 255 | `0626386` | 109.6 | 0.47 | 1 | 1.98 | | 0.76 | 72% | 349, 241 |

- **The bottleneck is most likely the proposer's one core.** It fetches, codes and sends the whole block, and at the limit the median VM is at work for only three quarters of the time. We took no profile of these runs.
- **The excess is not free.** At 240 a second a validator took on 26 posts a second, against 13 when saturated with the same `max_blobs`, and received a tenth more for each byte saved. Each follower also refused about 270 requests a second, since the bench asks again.
- **Near the limit `d4fbc82` is better.** Offered 120 a second, it saved them all with a median wait of 1.4 s, where `0626386` saved 113 and made them wait 6.0 s. There each blob's origin spreads it, so the work is shared among the validators.
- **Memory is far above T10 at twice the limit,** because of the posts that wait: up to 570 MB on a validator and 1 GB on a follower. Runs of 90 s do not show where it stops.

### CometBFT on four cores

This is the large network again, with [CometBFT](../bench/cometbft/README.md) v0.40.1 built with Pebble, and `--database pebbledb --gossip-sleep 10ms --flush-throttle 2ms` from [the earlier tuning](measuring.md#saturated-with-four-cores).
Among the settings below, the one with the shortest wait and the one with the highest rate each ran three times.

**At Tidewater's load both keep up, and Barge's mean wait is 0.3 to 0.5 s shorter.** These are `steady` for 50 s, in turn, with seeds 1, 2 and 3. Every post was saved. A run has only about 150 posts, so its p99 is the second worst.
Part of Barge's lead comes from holding a block with room open past its tick, which CometBFT does not do. With 6 peers CometBFT was nearly as quick as with 12, for half the traffic.

| | Mean wait, s | p99 | Ideal p99 | Seal to commit p50, ms | CPU, ms a block: validator; follower | A validator receives, per byte |
|---|---|---|---|---|---|---|
| Barge | 0.72, 0.74, 0.79 | 1.56, 1.79, 1.70 | 1.68, 2.26, 2.17 | 244, 244, 239 | 43, 46, 44; 22, 21, 22 | 2.0, 2.0, 2.0 |
| CometBFT, 12 peers and 2 upstreams | 1.03, 1.24, 1.18 | 2.13, 2.70, 2.60 | 1.78, 1.72, 1.78 | 331, 339, 340 | 280, 291, 297; 98, 101, 103 | 21.4, 21.4, 21.4 |
| The same; a trial of 40 s | 1.06 | 2.12 | 1.76 | 336 | 294; 103 | 21.4 |
| With 6 peers and 1 upstream; a trial of 40 s | 1.09 | 2.26 | 1.85 | 358 | 208; 84 | 9.8 |

**Saturated, CometBFT carries 85 to 91 blobs a second, and Barge all 240 that its blocks allow.** CometBFT ran `full` for 30 s. Its median VM used 1.8 of the four cores at most, so its limit seems to be the time that a whole block takes over several hops.
Its runs at 240 a block and with 3 peers left 240 to 480 posts unsaved when they ended, 10 s after the load.

| | Blobs a second | Blocks a second | Seal to commit p50, s | A validator receives, per byte | Its peak MB |
|---|---|---|---|---|---|
| Barge, 240 a block (from V2) | 239.8, 239.8, 239.9 | 1.00, 1.00, 1.00 | 0.25, 0.25, 0.26 | 1.9, 1.9, 1.9 | 306, 305, 347 |
| CometBFT, 240 a block, 4 peers, `--timeout-propose 5s` | 89.0, 84.5, 91.2 | 0.37, 0.35, 0.38 | 2.58, 2.75, 2.56 | 5.3, 5.4, 5.2 | 881, 899, 900 |
| 120 a block, 4 peers | 77.5 | 0.65 | 1.50 | 5.4 | 538 |
| 120 a block, 3 peers | 31.2 | 0.26 | 2.81 | 2.5 | 488 |
| 120 a block, 6 peers | 74.7 | 0.62 | 1.54 | 8.9 | 596 |

### What was not run

- More than 60 blobs a block among 120 validators, with small packets, or with faults. The one such trial is [of much older code](#ten-times-the-volume).
- Validators on VMs that have only two cores, and any run at these rates for longer than 90 s.
- Overload from a shortage of links or disks, and overload of four-core machines, whose limit lies beyond the largest `max_blobs`.
- CometBFT with blocks of more than 240 blobs, with its application-side mempool, or with four cores among 120 validators.

## Beyond Tidewater's size

| | Target | Measured | |
|---|---|---|---|
| T17 | 1,000 machines and 1,880 followers: p99 within 0.7 s of ideal; a validator's traffic within 1.3 times that at 400 | **+0.29 s; 1.02 times**. One run, on **740** machines | met, on fewer machines |
| T18 | 60 blobs a block: 0.995 blocks/s and 59 blobs/s; at 30 blobs/s within 0.8 s of ideal | **1.000, 60.0; +0.41, +0.37, +0.42 s** | met |
| Eager pace | p50 under 0.7 s, p99 under 1.5 s | **0.61 / 1.13, 0.60 / 1.05, 0.56 / 1.07 s** | met; missed in an earlier run with 1% loss |
| Soak | Flat for two hours | [below](#the-soak) | met |

### Two thousand nodes

`d005a21`, with 3 minutes of retention. 120 validators had a one-core VM each, and 1,880 followers shared 620, with 300 Mbit/s for each VM. Starting
VMs took so long that our budget reached 740, not 1,000. All 2,000 nodes were live 5.4 s after the first was started.

| `--posts 1000 --seed 12` | p50 | p99 | Ideal p99 | Seal to commit p50 / p99 | A validator received, sent for each byte | Its memory |
|---|---|---|---|---|---|---|
| 400 followers, on other VMs (T1) | 1.08 | 2.50 | 2.39 | 0.284 / 0.447 | 2.14, 3.06 | 86 MB |
| 1,880 followers | 1.03 | **2.65** | 2.36 | 0.256 / 0.354 | 2.16, 3.16 | 91 MB |

![Traffic and wait against the number of followers](plots/followers.svg)

Each validator fed one follower, and no follower more than four. 1,863 were within three hops of a validator and 17 at four; after the faults, 1,850 and 30.

The same network then lost 1% on every long link for five minutes, under 2.5 posts a second, while these faults followed one another. Each row has too few posts for a p99.

| | Posts | Median wait | Longest | Longest gap | Back at the tip: validators; followers (median / slowest) |
|---|---|---|---|---|---|
| Loss alone | 199 | 1.04 s | 3.6 s | 1.3 s | |
| Singapore cut off for a minute; posts elsewhere | 119 | 1.01 | 3.5 | 2.0 | |
| Healed | 30 | 1.05 | **32** | 1.2 | **35 / 75 s; 40 / 77 s** |
| Power cut of 35 validators and 550 followers | 68 | 1.07 | 7.1 | 4.2 | |
| Restarted after 30 s | 105 | 1.12 | 2.8 | 1.3 | 3.0 / 4.0 s; 2.2 / 4.2 s |
| Power cut of all of Tokyo | 55 | 1.00 | 2.1 | 2.3 | |
| Restarted after 30 s | 52 | 1.15 | **30** | 1.4 | **24 / 42 s; 40 / 44 s** |

**A whole region comes back slowly,** and its posts wait for it: up to 89 s for those made during the partition. Nodes that have neighbours at the tip are back in seconds.
The heal itself took up to 14 s to reach every VM, and the figures over 45 s are of nodes that the power cut hit before they had caught up.
Returning validators now leave old blocks to the followers' trees. On 29 VMs with 12 followers to a validator, that took the validators from 9, 11 and 11 s to 5, 6 and 6 s after a restart.
The followers did not gain, and this run was not repeated. [The journal](return.md) has every run.

No answer of 3.9 million was wrong, and all 2,000 nodes ended at the tip of one chain. It was not a clean pass: the check reported *progress* broken for two validators,
[through a defect of the recorder](long-runs.md#two-thousand-nodes).

### Ten times the volume

These runs are from before blocks followed what the machines carry. They are kept as the only ones of this volume among 120 validators; [the present figures](#volume-and-overload) are of 40.

`6639ee1`, `init --max-blobs N --retention 15s`. The Tidewater network's layout on two-core VMs with a large MTU, and 1 Gbit/s a node. One VM failed to start, so there were 396 followers,
and six posts of the first run at 30 a second were never sent. No kernel setting was changed.

| Blobs a block, load | Blocks, blobs a second | Wait p50 / p99 (ideal) | Seal to commit p50 / p99, ms | CPU a block: validator, follower | Peak memory: validator, follower |
|---|---|---|---|---|---|
| 60, saturated for 40 s | 1.012, 60.7 | | 247 / 322 | 257, 114 ms | 155, 60 MB |
| 60, `--rate 30 --posts 1500`, seed 1 | 1.002, 29.8 | 0.84 / **1.39** (0.99) | 246 / 319 | 194, 59 | 94, 57 |
| seed 2 | 1.000, 30.2 | 0.87 / **1.36** (0.99) | 245 / 321 | 195, 58 | 94, 56 |
| 120, saturated for 40 s | **0.871, 104** | | 675 / 1,657 | 620, 202 | 262, 101 |
| 240, saturated for 30 s | **0.264, 63** | 1,200 unsaved | 914 / 2,443 | 2,381, 445 | 525, 120 |
| 60, 30 a second, seed 3 | 1.000, 30.8 | 0.88 / **1.40** (0.98) | 245 / 327 | 195, 60 | 93, 55 |
| 60, saturated for 10 minutes | **1.000, 60.0** | | 246 / 337 | 233, 91 | 165, 68 |

![Throughput and CPU against the blobs in a block](plots/volume.svg)

**That build broke between 60 and 120, for lack of cores,** and not gently: late blobs were fetched a second time, which made more of them late. At 240 a validator received
5.5 bytes a byte instead of 2. No answer was wrong. In the ten minutes one follower once went 5.6 s without a block. [The journal](volume.md) has more.

### The eager pace

`init --pace eager` on the Tidewater network, 1,000 posts a run. While these ran, 520 more VMs were being started beside them.

| | Seed | p50 | p99 | An ideal *steady* chain's p99 | Blocks a second | A validator's CPU a second | Its bytes received, sent, written a byte |
|---|---|---|---|---|---|---|---|
| `9467960`, 1% loss, other VMs | 19 | 0.94 | 1.77 | 2.08 | 1.93 | 125 ms | 2.26, 3.25, 1.33 |
| `d005a21` | 12 | **0.61** | **1.13** | 2.01 | 1.96 | 77 | 2.21, 3.23, 1.34 |
| | 11 | **0.60** | **1.05** | 1.90 | 1.93 | 77 | 2.22, 3.18, 1.35 |
| | 13 | **0.56** | **1.07** | 2.09 | 1.97 | 76 | 2.23, 3.19, 1.35 |
| Steady, on the same validators' VMs, with 1,880 followers | 12 | 1.03 | 2.65 | 2.36 | 1.00 | 51 | 2.16, 3.16, 1.18 |

![Waits with the eager pace, seed 12](plots/eager-waits.svg)

It more than halves the p99. It costs half as much CPU again, 2% more traffic, 14% more writes, and twice the headers and certificates: 169,000 a day. See [the journal](eager.md).

### More validators

**Simulated**, on cores as slow as our VMs'. Blobs cost the same at every size, and votes do not. [All-to-all votes are right up to about 250 validators](validators.md); past about 350 they should be aggregated.

| Validators | 30 | 120 | 250 | 500 |
|---|---|---|---|---|
| CPU a block, ms | 33 | 77 | 157 | 293 |
| kB sent a block: votes, shards | 11, 904 | 46, 928 | 96, 932 | 193, 934 |
| Seal to commit p50 / p99, ms | 231 / 271 | 248 / 303 | 269 / 305 | 342 / 405 |
| Wait p50 / longest of 72, s | 0.92 / 1.77 | 0.93 / 1.82 | 0.96 / 1.83 | 1.02 / 1.93 |

![Simulated CPU and seal to commit against the number of validators](plots/validators.svg)

### The soak

Seven validators and five followers on one busy machine, with full blocks and 20 s of retention. Eight restart in turn, and the four that do not are judged.
Figures are the medians of each half hour, on the validator and the follower that grew most.

| | Restarts, blocks, blobs | Resident MB | Goroutines | File handles | Blobs on disk |
|---|---|---|---|---|---|
| `dca01ea` | 413, 7,201, 43,206 | 77, 81, 82, 82; 53, 55, 57, 58 | 50; 36 | 38; 33 | 30 MB |
| `01516b2` | 414, 7,208, 43,248 | 79, 81, 82, 83; 54, 57, 59, 59 | 48 to 50; 33 to 35 | 38; 31 to 32 | 30 MB |

Memory rose by 4 to 5 MB in each run, mostly in the first hour, which is within the test's 15%. Two hours cannot tell whether it stops.

## The first rows, saturated

`09c5154e` and `b930fe78` ran in turn, under the newer driver. The host was busy during the first run of each.

```
TMPDIR=/dev/shm barge bench --binary BUILD --saturate --reads 0 --duration 16s --drain 3s --retention 20s FLAGS
```

| Figure | Flags, with `b930fe78`'s `--max-blobs` in brackets | Now | `b930fe78` | Target |
|---|---|---|---|---|
| Blobs a second at 1 Gbit/s | `--pace eager --wan --mbit 1000 --validators 16 --followers 5 --max-blobs 1024` (255) | 237, 322, 239 | 112, 257, 259 | 600, **missed** |
| At 100 Mbit/s | `--pace eager --wan --mbit 100 --validators 20 --followers 5 --max-blobs 256` (60) | 39, 26, 29 | 29, 26, 29 | 60, **missed** |
| A validator's CPU, in ns a byte | `--pace steady --validators 7 --followers 3 --max-blobs 240` | 11.6, 11.3, 10.6 | 20.7, 17.6, 17.8 | 0.42 of the old, **missed** at 0.6 |

## The first rows at Tidewater's load

Three blobs a second at six a block, among 40 validators and 40 followers with 100 Mbit/s links and a real disk. Each run has about 110 posts, which is too few for a p99.
The newer build is `950b9256` with the dial.

```
barge bench --pace PACE --seed N --signed --wan --validators 40 --followers 40 --duration 35s --drain 6s
```

| | Eager, now | `b930fe78` | Steady, now | `b930fe78` |
|---|---|---|---|---|
| Mean wait | 0.56, 0.60, 0.53 | 0.55, 0.60, 0.52 | 0.92, 0.90, 0.83 | 0.86, 0.84, 0.87 |
| Longest wait | 0.91, 1.06, 0.82 | 0.92, 0.91, 0.86 | 1.74, 2.10, 1.77 | 1.82, 1.89, 1.64 |
| A validator's CPU, in ms a block | 39, 38, 34 | 33, 30, 31 | 49, 50, 52 | 44, 46, 41 |
| Bytes that it writes for a blob's byte | 1.32, 1.34, 1.36 | 1.21, 1.21, 1.22 | 1.18, 1.22, 1.20 | 1.12, 1.15, 1.14 |

[The journal](wasted-turns.md) has simulated waits under frozen and lying proposers. Lying ones can still take the p99 to 36 s.
