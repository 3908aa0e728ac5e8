# After an outage

2027-01-10

## The problem

After an outage of T at 30 MB/s, waits are to be normal T + 5 s after the heal. For 30 s that takes 56 MB/s from the first second. Among 520 nodes the chain drained 39 MB/s, in blocks that were two thirds full.
At a quarter of Harbor, whose blocks may be as large but whose links are four times slower, the first blocks took 2 to 12 s and lost rounds.

`BenchmarkRecovery` plays that quarter in the simulator, and with `-capacity-heights` prints each block and each second's uploads. Its rates are scaled to the full size.

Six causes were found. The figures of each are against the build just before it, and other work on the rate landed in between.

## Turns were too large

The capacity began at a whole block of 64 MiB, and then allowed two seconds of any link. It fell only after three late heights in a row, and heights go in pairs. By then three more turns had been fetched. In one traced run a validator that had missed such a block needed 11 s to catch up, and three rounds were lost meanwhile.

| Option | Result |
|---|---|
| Judge heights in pairs (`1cf75e67`, taken back in `2366533b`) | In a model, liars left honest blocks 82 to 94% of their size, in place of 95 to 100%. A turn of 32 MiB on links of 8 MiB/s was still 28 after eight heights |
| Each proposer goes by its own uplink | Not built. Followers tell a backlog by the blocks being full, and would not know the size |
| **A turn grows only to what four heights have carried in a second** (`5bad10e0`) | It begins at 16 MiB at most and never falls, so liars can only delay it. Where every height is slow, it also grows while that raises the rate |

So the capacity does not follow the links within two heights. It starts low enough not to have to. If the links later become slower, the old rule applies as before.

Over real TCP on 32 cores, the builds ran in turn, with other seeds in each run. Each played the suite's two outages side by side, for 40 s and with 25 followers in the first. About ten threads waited for a core.

| | Before | After |
|---|---|---|
| `no-quorum`: MB/s in the 15 s after the heal | 9.4, 10.7, 9.8 | 10.2, 10.3, 9.7 |
| The longest small post, of those due 5 to 15 s after it | 6.7, 6.6, 5.7 s | 3.0, 3.3, 2.9 s |
| A validator's peak, in MB | 661, 636, 664 | 542, 567, 567 |
| `backlog`, with seven validators: MB/s | 8.6, 10.5, 10.3 | **6.9, 8.5, 9.6** |

So it halved the small posts' wait, and gained no rate. The last row lost, probably since a follower counts its gateways' time in blocks, and so sent more copies.

On full links in the simulator (`TestSaturatedLinksCarryFewCopies`), the mean of eleven seeds went from 20.1 to 21.3 blobs a second. A first turn of half the size gave 19.7 on eight of them, with shorter gaps, and was left out.

## Followers left their gateways

This was [bug 12980](bugs/after-an-outage-followers-left-their-near-gateways.md). With 15 validators, 5 followers and an outage of 15 s:

| Seeds 1 and 2 | MB/s in the 17 s after the heal | Longest payload, of those due 13 to 17 s after it |
|---|---|---|
| Before | 45.8, 53.7 | 8.8, 6.4 s |
| With the pardon | 57.8, 58.1 | 2.6, 1.9 s |

With the pardon the backlog is gone before those 17 s are over, so its rate is a lower bound.

Over real TCP, as above but with 15 followers, `d7106a38` ran in turn with itself without the pardon, with seeds 1 to 3. The host was busy, and 9 to 35 threads waited for a core.

| MB/s in the 15 s after the heal | Without | With |
|---|---|---|
| `no-quorum` | 10.6, 10.3, 11.6 | 11.3, 11.7, 10.7 |
| `backlog` | 8.1, 6.5, 8.7 | **11.7, 11.7, 10.6** |

**Both still miss the target,** which needs 13.1. In `no-quorum`, payloads that were due 20 to 25 s after the heal waited up to 3.7, 5.7 and 5.7 s, where 2 are allowed.

A busy follower also replaced honest gateways with no outage, twice in 45 s among 520 nodes. Blocks counted against all three from when the first had got a piece (`e3f1cb92`). That fix was not timed.

## The client's line

Package `client` began 128 MiB of payloads at a time. Among 520 nodes a payload takes 3.2 s under load, so one rollup got 40 MB/s at most. Neither the quarter nor the simulator shows that: the one has the same 128 MiB for a quarter of the load, and the other no line.

The line now widens to 224 MiB while payloads take under 5 s (`47422cf9`). A fixed 224 MiB would keep payloads on a slower chain waiting for longer than their signatures last. It can cost the entry node 96 MiB more of bodies.

## Small posts went to every proposer

Among 520 nodes the first nine seconds after the heal carried 20 MB/s. The records show why.

| Seen | |
|---|---|
| Small posts from the outage | 9,264, with 31 MB |
| Offers of them, by all ingress validators | 33,494. Each may offer a turn 512, and the median one had 214 |
| A proposer received around its turn | About 100 MB more than other validators |
| From the parent's decision to the seal | 0.25 to 1.0 s, in place of 0.05. |

Of the small posts that have waited 4 s, an ingress validator now offers a turn an eighth, and 34 at least among 120 (`d7106a38`). Fresh posts always go. If they counted too, a busy gateway would stay eight blocks behind for good. It applies [only while blocks are full, and to no post within a share](bugs/empty-blocks-passed-over-an-outages-small-posts.md).

`BenchmarkABacklogOfSmallPosts` with 60 validators and 30 followers had each post offered 8.3 times in place of 13.0, and took **4.3 s in place of 3.8.** It has no other traffic, and charges nothing for sorting offers. So it shows the cost, and the gain rests on the records above.

## A long seal looked like silence

That run lost one round after the heal. Its seal listed about 2,000 blobs, and took 0.36 s to reach the median validator and 0.57 s to reach the last. No heartbeat passes a seal, and 47 of the 120 voted nil before they had it.

The parts say how many blobs a seal will list. Validators now allow it one more round trip for each doubling beyond 512. A liar can get that time without sending anything, but never more than it could by trickling shards.
Ten simulated validators lost no round with 3,456 blobs even before, so only the wait itself is tested.

## Overload, and a dead third

- **The two rounds that 60 MB/s lost with no fault are not traced,** since that run's records are gone. Each cost about half a second, which is the wait for a silent proposer, and hosts withheld up to half of a validator's processor. The next run at that load lost none.
- **Overload still has a second stable state.** A piece that is overtaken goes to two more gateways. Those copies fill the follower's uplink, so more pieces are late. At `87daa144`, after a simulated outage of 15 s, one seed of three stayed so for 17 s: a full uplink, of which 60 to 95% was copies.
  Its payloads that were due 21 to 25 s after the heal waited up to 3.0 s, and the other seeds' 1.3 and 1.4 s. At four times the load the same build saved 64.5 MB/s, and lost no round.
- **Five of 16 validators dying on full links** (`-full 16 -full-dying 5 -full-mbit 100`, seeds 1 and 2) gave longest gaps of 2.6 and 2.6 s before the smaller turns and the earlier dealing, and 1.3 and 1.6 s after both. The rate was 42 and 45 blobs a second, and then 40 and 45.
- **Nothing was changed for a dead third at Harbor's load.** A bare quorum waits for its slowest member three times a height, and only another rule of voting would end that.

## What stands in the way

- **The quarter's first seconds, and its links.** Over real TCP the first 2.5 s after a heal carry under 6 MB. Heights then take about a second for 14 MB, while a validator receives 1.6 bytes for each, and 2.0 among seven.
- **Copies of overtaken pieces.** The promise that a gateway delays a piece by four blocks at most needs them, and an honest gateway that has missed a turn looks the same. With none, one simulated drain rose from 50 to 56 MB/s, and another stayed at 50.
  Next, count a piece's blocks from when it has left the follower. The protocol cannot tell that yet, and an outbox takes seconds' worth.
- **Signatures end in a long outage** if the retention is short, as in the benchmark. What a follower had handed over then travels once more.

**Wrong guesses.** That the capacity was what kept the drain slow: turns of 8 to 32 MiB all gave 41 to 47 MB/s in the simulator. And that its stragglers were the product's. Its clients retry at any node, and most of those are no writers.
