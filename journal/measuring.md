# Measuring: a p99 that says something about the engine

## The problem

The number that matters is the p99 of the wait until a blob is saved. But a chain takes six blobs a second, traffic comes
in bursts, and so most of that wait is a queue that no engine can shorten. We drew 200 schedules of 1,000 posts and
served each in a perfect chain, with no network:

| Posts a second | Its p99 over the seeds: least / median / most | How far the tick's phase alone moves one seed's p99: median / most |
|---|---|---|
| 3 | 1.63 / 2.20 / 4.69 s | 0.40 / 0.95 s |
| 4.2 | 2.00 / 3.14 / 8.00 s | 0.46 / 0.95 s |

The whole margin that we aim for is 0.5 s. A bare p99 would mostly report the seed.

## What we chose

**Every run is set against its own ideal:** the same arrivals, on the chain's own ticks. The ticks are fixed when the run
begins, or a chain that drifted would take its yardstick along. What remains is still a difference of two order
statistics. A post that just misses a tick moves every post behind it, so short runs scatter by 0.1 s and more; see the tuning runs below.

**Load is an open loop.** A client that waits for its answer stops asking just when the chain is slow. Only the test
of throughput is closed, with six blocks' worth waiting. An open loop above capacity would have measured refusals too.

**Each machine makes its own load.** A central driver would add its distance to every wait, and carry 200 reads a second
(over 200 Mbit/s) on one link. Instead all hosts draw one schedule from a seed and play their share. A run on one machine
is the same code with one host. A host with four followers that took all of the posts and 2 reads a second used 0.22 s
of CPU in 35 s. A host's record of 45 blocks is 3 to 5 KB.

**Commits are seen from outside**, on every node's stream of blocks, so gaps and agreement do not rest on a node's own
timing and work for any engine. Only the stages come from the validators' traces. We do not correct for clock skew.

## Faults of the network

**The bench makes its own partitions and loss**, with the link emulator on one machine and with nftables on several. Before, a partition of real machines came from outside,
by a command that took an unknown time to reach them, so the first figures for a heal were off by that much. Now each machine changes its rules
on the clock that times its posts. It drops packets as they arrive, because a drop on the way out is reported to the sender's TCP, which a real loss is not.

**While a region is cut off, the sequencers sit elsewhere.** A sequencer inside it would keep its posts back until the heal, and the others' waits would then measure
how that backlog is shared out, against an ideal that has no backlog. What such a sequencer sees is measured apart, with `--entry-fault cut`.

**A region is back when it keeps up, not when it says so.** Its votes and commits count only at a height whose successor the chain had yet to commit.
That needs nothing from the node's status, so it measures an older build in the same way.

**Each fault meets a new client.** The Go client stays with the node that last served it, so one client would be tested only by the first fault of a run.

**Runs can be pooled.** Three runs of 105 s give a p99 from over 1,000 posts in a third of the machine time that three long runs take. The price is that each run's
own p99 rests on three or four posts, so both are published.

## What we got wrong

- Costs were first divided by the whole run's rate of blocks and bytes. The samples do not span quite the same time, and a
  follower came out as receiving 0.95 bytes a blob byte. Now each node's cost is set against what it committed between its own samples.
- The flood first gave up on a post after 15 s, as a polite sequencer does. Those counted as refusals, which
  made refusals look slow, and each hang-up freed a place in the queue. Now the flood waits, and its answers are timed by kind.
- Peak memory was first the largest of samples 15 s apart, and a catch-up can begin and end between two of them. It is now the kernel's own record.
- Seal to commit first included validators that a fault had hit. Its p99 was then just the length of the fault.

## Tuning CometBFT

An earlier trial used a fixed `timeout_commit` and two mempool peers. A fixed timeout
cannot make up lost time, so we gave CometBFT Barge's schedule, and then changed one setting at a time.

16 validators and 16 full nodes on loopback, seed 1, 60 s (182 posts), one run each. The 32-core machine was busy with other
work, at times heavily, so only the large differences mean anything. CPU and bytes are a validator's.

| Setting | p99 above ideal | Seal to commit, p50 | CPU a block | Received per blob byte |
|---|---|---|---|---|
| 6 peers, all of them mempool peers, gossip sleep 20 ms, 1 upstream | 0.13 s | 116 ms | 92 ms | 6.9 |
| 2 mempool peers | 5.77 s | 114 ms | 67 ms | 3.8 |
| 3 mempool peers | 0.06 s | 106 ms | 73 ms | 5.0 |
| 4 peers | 0.18 s | 128 ms | 73 ms | 4.8 |
| 10 peers | 0.13 s | 107 ms | 103 ms | 10.5 |
| Gossip sleep 100 ms, CometBFT's default | 0.32 s | 295 ms | 80 ms | 6.8 |
| Gossip sleep 5 ms | 0.23 s | 100 ms | 92 ms | 7.2 |
| 2 upstreams | 0.19 s | 141 ms | 87 ms | 8.3 |

The first row is the default. We had expected to keep the limit of two mempool peers. But CometBFT gives those places to whichever
peers connect first, and the likely result is a transaction that circles among a few validators until one of them proposes. Three were
enough here, and cheaper; whether they reach all of 120 validators is worth a run of its own, and so is 4 peers.

### Saturated, with four cores

CometBFT's QA reports saturate it with transactions of 1 KiB at about 0.4 MB a second, so they say little about ours. From its configuration and change log we took three more settings: Pebble in place of
LevelDB, a shorter flush throttle, and the experimental libp2p transport. These ran on [the second set of VMs](volume.md#240-blobs-a-block) at `760f327`, with Pebble, one run of 18 or 20 s each.

| Blobs a block | Setting | Blobs a second | Seal to commit p50, s | CPU ms a block | Received per blob byte |
|---|---|---|---|---|---|
| 60 | 4 peers | 59.7 | 0.98 | 600 | 5.6 |
| 120 | 4 peers, gossip sleep 10 ms, flush throttle 2 ms | 80.3 | 1.44 | 1,118 | 5.6 |
| 120 | The same with 6 peers, 3 of them for the mempool | 82.0 | 1.41 | 1,125 | 6.6 |
| 120 | 4 peers, gossip sleep 10 ms, libp2p | 0 | | | |

A validator's VM used 1.4 of its four cores, so the limit is the time that a block takes over several hops. Blocks of 240 later [carried a little more](past-runs.md#cometbft-on-four-cores).
With libp2p it made empty blocks, and none once the load began. On loopback it carried 30 a second, with more CPU than the usual transport. QUIC makes no use of a large MTU, so our tunnels may be to blame.

## First figures

Commit 758d5f7, 16 validators and 16 followers on loopback, `--seed 1`, one run each, one after another on the same busy
machine (load averages of 50 to 220). They show that the driver works, and are not for publication.

| Run | Figure | Barge | CometBFT |
|---|---|---|---|
| `--posts 1000` | p50 / p99 / ideal p99 | 0.66 / 2.41 / 2.38 s | 0.86 / 2.78 / 2.28 s |
| | Longest gap | 1.62 s | 2.29 s |
| `--saturate`, 60 s | Blobs a second | 6.000 | 5.995 |
| | CPU a block, validator / follower | 26 / 24 ms | 112 / 53 ms |
| | Received per blob byte | 1.83 / 1.00 | 6.85 / 1.98 |
| | Written per blob byte | 1.03 / 1.02 | 6.06 / 4.12 |
| | Memory at the end | 39 / 31 MB | 121 / 117 MB |
| `--kill-validators 5 --rate 4.2`, 60 s | p99 above ideal / longest gap / recovery | 0.51 / 2.18 / 2.1 s | 2.54 / 3.79 / 18.9 s |
| `--wan`, 60 s | p99 above ideal; seal to commit, p50 / p99 | 0.34 s; 231 / 276 ms | |
| `--flood 15`, 60 s | p99 of the polite namespaces | 7.6 s | |

For the killed validators CometBFT had `--upstreams 3 --timeout-propose 400ms`. A follower's CPU includes its 12 reads a second.
The flood misses its aim of 6 s.
