# Rows on many machines

## The questions

One machine runs Harbor's load among 16 validators and 10 followers, and is short of processors in a burst. Its emulated links have no slow start. So it cannot answer these:

1. Does A1 hold among 120 validators, where a shard is an eighth as large and there are eight times as many messages? If not, what is the bottleneck?
2. Is A2 missed only for want of processors?
3. What do a frozen proposer and a silent region cost over real TCP (A4, A5)?
4. What are W1, W2, W4 and W5 over real TCP with packets of 1,500 bytes?

The first three need 120 machines for the validators, and few followers. A trial among 15 machines comes first, since the scripts have never played Harbor.

## The machines

Each node has a VM of an AMD EPYC, but for Tidewater's followers, which are eight to a VM. Tunnels on the VMs' own cores emulate the five regions' round trips and the links' speed, and took about as much CPU as the nodes. A round trip within a region takes 2 ms. The VMs' speeds differ by up to a factor of two. Posts are signed, and the disks are real.

| Network | Validators | Followers | Cores a VM | Links | MTU |
|---|---|---|---|---|---|
| Trial | 10 | 5 | 4 | 1 Gbit/s | 60,000 |
| Harbor | 120 | 20 | 4 | 1 Gbit/s | 60,000 |
| Tidewater | 120 | 400 | 2 | 100 Mbit/s | 1,500 |

## The first answers

Each row is one short run, so these are leads and not results. Times are in seconds. For small posts the figure is a p99, and for the others the longest wait.

| `7d367a10` | Small | Batch | Payload | A validator's ns a byte |
|---|---|---|---|---|
| Trial, healthy | 0.84 | 1.19 | 1.96 | 15.4 |
| Trial, the large rollup's node freezes | 2.25 | **3.29** | 3.89 | |
| Trial, a region is silent for 15 s | 1.96 | 2.16 | 4.87 | |
| Harbor, healthy | 0.94 | **1.78** | **7.80** | 17.9 |
| Harbor, the 6 s after 39 validators die | 1.69 | 2.00 | **9.71** | |
| Harbor, while they stay dead | 1.44 | 1.76 | **6.38** | |

- **The guess about messages was wrong.** Twelve times the validators cost a sixth more CPU, and the machines were two thirds idle.
- **Payloads waited 6 s in the mean among 120, and 1.1 s among ten.** Nearly all of that was before a proposer dealt their pieces. The sessions between regions had receive windows of 250 to 900 kB: an origin sends bulk to each proposer only once in 120 heights.
- **Saturation collapsed the followers** of the trial: 119 ns a byte, 1.3 GB, and 13 s without a block.
- **A payload's read took 2 to 5 s.** On several machines the load generator reads from another region across the network, so that figure holds a transfer of up to 16 MiB over a round trip of up to 227 ms.
- **The second job of the trial stalled, and rightly.** It had the first job's genesis and keys, so each validator found a mark of blocks that its home lacked. Each job now has a folder of its own for marks.

| `46252a48`, Tidewater | Posts | p50 | Longest | |
|---|---|---|---|---|
| W1, healthy | 182 | 0.62 | 1.48 | Of a mean of 0.67, the way to the proposer took 0.20, and the votes 0.34 |
| W2, 39 dead and 1% loss | 195 | 0.96 | 2.27 | |
| W4, 39 validators and 5 followers flood | 131 | 1.43 | **10.2** | The ten slowest were due within 11 s of the flood's start, and nine took over 2 s to reach an honest validator |
| W5, a minute without a quorum | 334 | | | Waits were normal 14.5 s after the heal |

A validator took at most 107 MB and a follower 58. In the healthy run a validator wrote 1.59 bytes for each byte of blobs.

The traces of four of W4's slow posts show no honest validator holding them for 2.9 to 9.0 s. That fits followers whose three standbys all flood, as one in 27 must. A follower notices after four blocks, and then replaces one standby in 5 s. The median misses too, so quicker replacement alone would not meet the target. It was not tried.

## After far pieces went through neighbours

`07191afd` fetches a far origin's pieces through the proposer's neighbours, and codes rows thinly. This is one run of `a2` and one of `a5` on the Harbor network.

| Window | Small | Batch | Payload |
|---|---|---|---|
| Healthy, the worst of five windows | 0.96 | 1.17 | 1.50 |
| Twice the load | 1.39 | 3.13 | 3.66 |
| Three times the small posts | 1.03 | 1.15 | 1.40 |
| 3 s of load in 250 ms | **2.01** | 3.02 | 3.02 |
| A region is silent | 1.19 | 1.35 | 2.91 |

A validator received 1.14 bytes a byte, where it had 1.29. The region was away for 15 s, and its last node was at the tip **21.1 s** after its return. The median took 9.8 s.

W9 was tried with 520 nodes and `--wan` on one machine. The network never became ready: the emulator needs more than the 20,000 open files that the machine allows.
So a fifth question needs many machines: how long is the gap when 120 distant validators are replaced, and does the rota meet W3 over real TCP?

`c67f734a` met W3 in one run of 182 posts, with a longest wait and a longest gap of 1.37 s. Only two of its six freezes cost a round. [charter.md](charter.md) has the replacement.

## Sixty nodes on one core

This is [the earlier command](past-runs.md#too-little-cpu) with `--pace steady` and seed 1, once for each build, at the same time on different cores of a busy machine.

| | Unsaved 30 s after the load | p50 | Blocks a second | A validator's ms a block |
|---|---|---|---|---|
| `7aae1f08` | **30 of 182** | 23.2 | 0.29 | 58 |
| `b930fe78` | 0 | 18.9 | 0.35 | 47 |

Neither lost more than three rounds, so the difference is the processor time that a block costs.

## The questions for version 1.0

One machine cannot emulate regions among 520 nodes, and has processors for 26 nodes at Harbor's load. So these are left:

6. Do A1 and A2 hold when there are ten followers for three validators, so that most are fed by other followers? Can such machines carry five followers each? Fifteen validators and fifty followers answer that.
7. If so, what are A1, A2, A4 and A5 among 120 validators and 400 followers?
8. What are W1, W2, W4 and W5 at that size, in turn with `b930fe78`?

### Five followers to a machine

`7040664f` played `a2` twice among 15 validators on four cores each, and 50 followers on ten machines of eight cores and 5 Gbit/s.

| The followers' disk | Healthy: small, batch | The worst burst: small, batch | Unsaved |
|---|---|---|---|
| Real | 6.5, 6.4 | 9.2, 14.0 | 2 |
| RAM | 3.5, 4.6 | 3.5, 7.4 | 0 |

**These machines do not carry five followers.** Every validator committed within 0.1 s of the first, and so in the median did the followers of seven or eight machines. Those of the others fell up to 12 s behind.
The hosts withheld up to 38% of a VM's processor time, and its disk took 174 to 366 MB/s, where five followers write 150 to 300.
The product has a share in this: followers on a sound machine stayed for about 10 s under an upstream that lagged, and then took one in another region, which was no better.

That was a collapse of the tree: a follower two blocks behind dropped what its upstream brought, and fed nobody. With a draft of its fix, and three followers on each of 15 machines of four cores, no follower was over 2.1 s behind.
Small posts took 1.29 s in the first healthy window and 0.89 to 0.93 in the others, and 2.74 in the worst burst. Both the build and the machines changed, so this does not say what the fix gained. Three to a machine is what the full size will use.
With the reader in the node's own region, a payload's read took at most 1.6 s.

## The answers for version 1.0

[BENCHMARKS.md](../BENCHMARKS.md) has the runs.

**Most of Tidewater's runs were lost.** After one run of each build in three scenarios, we queued 24 more. The machines were released before their records had been collected, which was our mistake. So W1, W2 with loss and W4 have one run beside `b930fe78` where three were planned, and W2 without loss and W5 have none.
Both builds were slower than `46252a48` had been on other machines. The hosts withheld up to a third of a VM's processor time.

**400 followers miss A1 and A2.** No round was lost, and the longest gap was 0.82 s. The slowest 2% of the small posts spent 2.2 to 2.4 s between a validator's commit and their follower's, against 0.05 s with 20 followers.
In the first run, eight of 135 machines had a follower over 3 s behind. Four of those had been denied 44 to 61% of the processor time that they wanted, where the median machine was denied 3%. Two had been denied under 10%, so the machines do not explain all of it.
The longest wait of all was 10.1 s. Before the first burst, the small posts' p99 was 2.52, 1.40 and 1.08 s.

**With 20 followers, small posts missed their second in three runs of six,** at 1.02 to 1.16 s. `7aae1f08` had missed it in one of five, on other machines. They did not run in turn, so we do not know whether the code became slower.

These were the runs with 400 followers, at `eb700bd9`. Reads took up to 2.8 s, a validator at most 820 MB, and a follower 567.

| With 400 followers, three to a machine | Targets | Small | Batch | Payload |
|---|---|---|---|---|
| Healthy | 1, 1.5, 3 | **2.52, 2.80, 4.31** | **2.97, 3.87, 2.80** | 2.93, 1.90, 2.37 |
| The worst burst | 2, 5, 6 | **3.96, 3.68, 3.57** | 4.38, **6.03**, **7.52** | **7.06**, 4.94, 4.60 |

With 400 followers the median is still about 0.7 s, but the slowest posts wait over 2 s for their follower to catch up. The worst of those ran on machines whose hosts withheld half of the processor time that they asked for.
