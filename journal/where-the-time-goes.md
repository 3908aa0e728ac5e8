# Where the time goes

## The questions

One machine has the processors for a quarter of Harbor: 15 validators and 50 followers at 7.5 MB/s. There, a tree of followers is two deep, and a shard is eight times as large as among 120. So it cannot answer these:

1. At full size, with early receipts, which phase of a post's wait is the longest, and are the machines busy or waiting in it?
2. Do the trees still make a long tail among 400 followers, and does pulling remove it?
3. What gives way first at twice the load?

They need 120 machines for the validators and 135 for the followers. A trial among ten comes first, since the scripts have new jobs.

## The runs

2027-01-10. 120 validators and 400 followers on 255 VMs with four cores each, three followers to a VM, over real TCP with BBR. The distances are emulated on the VMs' own cores, with an MTU of 60,000. Each node has 1 Gbit/s, and the retention is 30 s.
The jobs are those of [`bench/machines`](../bench/machines/README.md), with seed 1, 25 or 30 s of load and registered shares. **Each is one run.** The hosts withheld 5 to 13% of the typical VM's processor time, and up to 68% of the worst one's.

"Trees" is `3de2cba6`, and "pulling" is that with the six commits up to `2649ede5`. Both have early receipts, and the report's new counters.

**Four of the six runs lack the records of the five busiest machines,** marked †. Those were too large for one copy, and we released the machines before we had noticed. They held a third of the small posts and all payloads. The load was whole.

### The table

Healthy, at 30 MB/s, with pulling. Times are in seconds.

| A post's wait | Typical | Slowest 1% | The limit | Over the limit |
|---|---|---|---|---|
| Small, of 8,960 | 0.625 | 0.953 | 0.39; 0.53 | 1.6; 1.8 times |
| Batch, of 587 | 0.687 | 1.256, the longest | | |
| Payload, of 71 | 1.244 | 2.144, the longest | | |

The limit is from a model that counts distance alone, on machines and links that take no time. A post goes to the proposer and waits for the next seal. The header then takes one hop, and two rounds of votes take one each, until two thirds have answered. The next block is sealed on the polka.
With today's rules, in which rows take two hops and a block waits for its parent's commit, the same model gives 0.50 and 0.71 s. Bytes add little: a block of 11 MB takes 0.09 s on a link, and most of it travels before its seal.

| Until, from the seal of the median block | Half of the nodes | 90% | The last | The long tail |
|---|---|---|---|---|
| Validators have the header | 0.061 | 0.117 | 0.138 | 0.02 |
| They have the rows, and prevote | 0.155 | 0.193 | 0.258 | 0.07 |
| They precommit | 0.245 | 0.273 | 0.317 | 0.04 |
| They have the certificate | 0.326 | 0.354 | 0.385 | 0.03 |
| They have committed | 0.331 | 0.359 | 0.421 | 0.06 |
| Followers have committed | 0.345 | 0.382 | **6.838** | **6.5** |

Before its seal, the mean small post spends 0.013 s on the way to a validator, and 0.272 s in reaching the proposer and waiting for the block before. Its receipt follows the validators' commit by 0.013 s.

| Share of the time | Computing, of four cores | The protocol's goroutine is busy | Sending, of the link | On disk | Stolen by the host |
|---|---|---|---|---|---|
| The first 90% of the validators | 14% | 13% | 36% | 7% | 6% |
| The last 10% | 14% | 19% | 34% | 9% | 24% |
| The first 90% of the followers | 20%, for three | 11% | 24% | 9% | 5% |
| The last 10% | 21%, for three | 17% | 8% | 18% | 36% |

These overlap. The disk's share is the whole machine's. For the other 87% of its time a validator's protocol **waits for messages**: 0.061 s of each height for the header, 0.094 for the last rows, 0.090 for prevotes and 0.081 for precommits.

**The last were last because of their machines.** The five slowest followers had lost 57 to 65% of their processor time to the host, and were 4 to 8 s behind. They held nobody up: neither their neighbours, nor their own clients' receipts.

### The other runs

| Small posts | p50 | p99 | 90% of the followers have committed | A follower's ns a byte | Blocks a second |
|---|---|---|---|---|---|
| `b8d36700` † | 0.715 | 4.073 | 0.617 | 6.0 | 2.58 |
| Early receipts, on trees † | 0.655 | 1.041 | 0.592 | 6.0 | 2.60 |
| And pulling | 0.625 | 0.953 | 0.382 | 8.6 | 2.80 |
| With fsyncs of 0.2 s at 40 followers † | 0.707 | 1.253 | 1.384 | 8.5 | 2.47 |
| With 39 validators dead, from 10 s after † | 1.387 | 2.087 | 0.846 | 8.1 | 1.47 |
| At 60 MB/s, of which 44.5 were saved in time | 1.020 | 1.716 | 2.971 | 7.4 | 1.71 |

The stolen share grew from run to run, so the second and third rows differ by more than their code.

## What follows

1. **Early receipts remove most of the tail,** and pulling brings the followers within 0.03 s of the validators. It costs them 40% more processor time.
2. **The machines mostly wait, so the gain lies in fewer hops.** The rows' second hop takes 0.094 s of each height. That counts one and a half times, since a post also waits for the block before its own.
3. **A dead third is the worst routine fault.** Each vote then needs the farthest and slowest of all the living, and took 0.21 to 0.23 s in place of 0.09. At the worst heights the rows took 0.76 s.
4. **Twice the load is beyond the chain.** Validators sent 651 Mbit/s on machines that were 41% busy, the rows came 0.28 s after the seal, and payloads waited 3.2 s to be dealt.

We had guessed that a slow follower would be short of cores. Those that fell behind used 0.28 of one, as the others did, and their threads waited for a core for seven times as long as they ran.

## The questions after streams and the quicker failover

1. Does the table still hold, now that pulling has changed and every post may be a record?
2. What does order add to a wait among 120 validators? The simulator's runs among ten differ by more than the limit of 0.1 s.
3. What do a frozen proposer and a dead third cost at full size?

## The answers

`78621587` played the same way on 255 other VMs, of which the typical one lost a tenth of its processor time. All records are there this time. [BENCHMARKS.md](../BENCHMARKS.md) has each class's worst 10 s. These are the small posts of whole runs, in the order in which they ran.

| Job | p50 | p99 | The median validator commits, after the seal | 90% of the followers have | The last has | A validator's and a follower's ns a byte |
|---|---|---|---|---|---|---|
| Healthy, seed 1 | 0.673 | 1.139 | 0.336 | 0.438 | 9.06 | 18.7, 8.3 |
| `b8d36700`, seed 1 | 0.774 | 4.761 | 0.342 | 0.743 | 10.49 | 17.8, 6.2 |
| Ordered, seed 1 | 0.641 | 0.988 | 0.333 | 0.393 | 1.59 | 18.4, 8.0 |
| Healthy, seed 2 | 0.656 | 0.954 | 0.341 | 0.415 | 1.63 | 18.0, 7.9 |
| The 10 s after each of two frozen proposers | 0.63 | 0.91 | 0.343 | 0.403 | 1.60 | 18.3, 7.9 |
| 39 validators dead, from 10 s after | 1.261 | 1.922 | 0.645 | 0.785 | 2.54 | 17.6, 7.4 |
| 40 followers with a fifth of a core | 0.654 | 0.971 | 0.346 | 0.628 | 7.10 | 17.9, 7.9 |
| Healthy, seed 3 | 0.682 | 1.237 | 0.347 | 0.418 | 6.77 | 18.0, 7.9 |

1. **The table holds.** Each phase of the median block is within 0.03 s of it up to the validators' 90%, and the machines are as idle. The two worse healthy runs each had heights whose rows came 0.48 and 0.64 s after the seal, at half of the validators. We did not trace those.
2. **Order costs small posts and payloads nothing that these runs can show, and batches 0.14 to 0.24 s in the mean:** 0.97 against 0.73 to 0.83. A short record's pieces waited a block longer to be dealt. They have since been [sent as one batch](record-routes.md), which was not run at this size.
3. **Neither frozen proposer cost a round,** so the quicker failover is still untried at full size. A dead third costs what it did.

## What stands in the way

The median is 1.7 times the limit, and the p99 1.8 to 2.3 times.

| Obstacle | The measurement | What was tried |
|---|---|---|
| The rows' second hop | 0.09 to 0.10 s from the header to the prevote | [Prevoting on the header](prevote-on-the-header.md) gains 9% of the mean, and would make two restores need the operator |
| A post waits for the block before its own | 0.28 to 0.31 s from a validator to the seal | Sealing on the polka pays only after that rule |
| A bare quorum waits for its slowest member three times a height | Each vote takes 0.23 s, where the farthest hop takes 0.11. In the first run the last voter was nearly always one of four VMs, of which one had lost 63% of its time | Nothing. It needs machines that keep their cores, to tell the product's share |
| One dealer's uplink | At 60 MB/s a block took 0.8 s from its first row to the median prevote, and dealing begins only at the parent's seal | Nothing yet. Deal two heights ahead, or fewer shards |

## The questions on capacity

One machine plays a quarter of the bytes among 15 validators, and is short of processors at twice the load. It has neither the cold sessions of 120 validators nor regions of 80 followers. So these need the full size:

1. At 60 MB/s, do validators wait for one dealer, or does the dealer wait for posts?
2. Do the changes that gain in the simulator carry 60 MB/s for three minutes, and then 75? What gives way next?
3. Is an outage's backlog gone in its own time, and are healthy waits as they were?

A trial among ten validators and 15 followers comes first, since the scripts have new jobs.

## The questions on load

Followers now need credit from their gateways, and a backlog's small posts are offered whole. Only the full size has 80 followers to a region and lagging machines among them:

1. While a charter replaces 40 validators, does any post still wait over 12 s?
2. Does any after an outage of 30 s, apart from its backlog, and does that still go in about 35 s?

## The answers on load

`77f044cd` played each job **once** on 255 VMs, as for [capacity](capacity.md#the-answers), but with no delay inside a region. The hosts withheld 1 to 2% of the median VM's processor time, and up to 41% of the worst, so these were better machines than before. All 56,546 posts were saved, no round was lost, and no check failed.

| Job | Window | Small, the worst 10 s | Batch | Payload |
|---|---|---|---|---|
| `swap`, seed 1 | While the charter is proposed | 0.99 | 1.13 | 1.76 |
| | The 6 s after it begins | 1.26 | 1.85 | 2.02 |
| | After that | 0.99 | 1.27 | 1.55 |
| `h5`, seed 2 | From 35 s after the heal | 1.01 | 1.95 | 5.68 |

1. **No post of `swap` waited over 12 s,** where a tenth had waited over 15 at `f9313310`. The longest took 10.3 s and eight tries. It entered at one of three followers on a VM whose disk was four times as busy as the others', and which were 10 s behind. At every other node the longest wait was 2.0 s. The charter began after 32 s.
2. **Nor did any of `h5` but its backlog,** of which the last such was due 23 s after the heal. **The backlog took about 40 s, for a target of 35.** Payloads that were due in each 5 s from the heal on waited 24.5, 20.4, 18.4, 15.7, 12.7, 9.8, 7.0, 4.0, 1.8 and 1.3 s in the mean. The first 30 s carried 51 MB/s, from 54 at `d5860500`. Small posts were back to normal after 15 s. We did not separate which of the fixes for shares costs that.
