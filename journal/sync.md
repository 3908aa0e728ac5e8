# Catching up

**The problem.** A node may be one height behind, 50,000, or past the window, and its peers may lie. Peer projects went wrong
in three places: at the switch from sync to voting, in retries that lost track of a range, and in chasing a height that a peer
only claimed. The code is `internal/protocol/catchup`.

## Decisions

These follow from reasoning, and were not measured against alternatives.

- **No mode.** Sync always runs, and is told the store's tip at every step. It is also the safety net of the live path: a height
  that a peer announces gets 150 ms to arrive by itself, and a second peer is asked after 300 ms more.
- **No list of retries.** Each step asks for the lowest heights that are neither held nor under way. A short, lost or late reply
  needs no code of its own.
- **Ban for falsehood, bench for disappointment.** An honest peer can be slow, behind or damaged, so only a reply that cannot
  be honest is banned. A benched peer is still asked when nobody better is left, so the bench cannot wedge a node.
  A "pruned" claim without proof is only benched: a peer that has just rebased cannot prove its own edge.
- **Headers go downward.** Upward, a peer could fill the disk with a chain that turns out false a million headers later.
  Downward from a certified block, each header is vouched for before it is stored.
- **The pipeline's depth follows the replies:** one more after a reply within a second, one less after a slower one, from 2 to 12.

## What was wrong at first

- The first bench lasted 2 s. Two scripted peers that answered just inside the 2 s timeout were so always back in time to hold up
  the next block, and 300 blocks took over 10 s. It now lasts 10 s, and doubles.
- A reply was timed until it had been checked. A busy processor looked like a slow link, and the pipeline shrank just when it
  had most to verify. With scripted checks of 2 s, 74 blocks arrived in 40 s; now all 300 do.
- A reply at the window's edge carried one block, a follower never left peers that could not help it, and near the tip sync
  asked for too little to rejoin a fast chain: see [bugs.md](bugs.md).
- **A wrong guess.** Rejoining among 120 validators took 46 to 78 s, and we blamed the busy machine. The kernel's count of time
  spent waiting for a core said otherwise (8 s of 46): the test network had limited every node to two threads.
- **Restarts.** The first restart on a freshly written store took 2.9 s and 1.5 s, and later ones about 0.1 s. Pebble's `Open`
  flushes its log and then waits for the compaction that this sets off. The store now opens it twice, first without
  compactions. The first restart then took 0.5 s and 0.3 s.

## Measured

One machine with 32 cores, **shared with other work**: its load average was between 35 and 450. All nodes use one disk, and the
peers read from the page cache. The chain runs under load, with a block a second. A time runs from the start of the process
until it is live and, if a validator, voting. Every run is listed. For the commands, see
[benchmarking.md](../test/README.md#benchmarks).

**Full blocks**, a follower with three validators as peers. The targets are half the rate of copying, hashing and syncing the same files
on one thread, and 80% of the link.

| Link, blocks | Commit | MB/s of blobs | Against the limit | Peak memory, MB |
|---|---|---|---|---|
| Loopback, 10,000 (7.9 GB) | 988b26d | 370, 509, 571 | 137, 143, 186% of 269, 355, 306 MB/s | 92, 96, 98 |
| 100 Mbit/s, 10,000 | 8343787 | 11.1 (one run, 738 s) | 88% | 72 |
| 100 Mbit/s, 1,500 | 8343787 | 10.4, 9.4, 11.3 | 83, **75**, 90% | 66, 74, 70 |
| 100 Mbit/s, 1,500 | db568e1 | 10.7, 11.7, 11.5 | 85, 93, 92% | 65, 67, 78 |

The run that missed overlapped a load average of 450, which the link's emulator shares. Ten calm seconds of the long run gave 12.1 MB/s,
all that the link has after packet headers. The emulated link has no distance here and no congestion window. 50,000 full blocks were not run.

In the long run, a validator that had sent 3.3 GB and one that had served none took 24 and 25 ms on average from seal to commit.
That is four validators in one region, and says little about 120 in five.

**50,000 small blocks with certificates of 81 signatures**, 120 validators running, the node on four cores that others could also use. The target is 60 s.

| Commit | Threads | Seconds | Processor seconds | Peak memory, MB |
|---|---|---|---|---|
| db568e1 | 4 | **40, 29, 24** | 92, 86, 81 | 187, 176, 175 |
| 988b26d | 2, by mistake | 71, 71, 77 | 95 to 97 | 138 to 148 |
| 8343787 and after | 2, by mistake | 65, 53, 72, 53, 52, 78, 61, 50, 48, 46 | 85 to 95 | 170 to 189 |

Nine tenths of the processor's time is signatures. The hash chain alone would prove these blocks, but the node goes on to serve
their certificates, so it checks each.

**Restart after `kill -9` with 18 days of heights** (1,555,200, six blobs of 16 bytes each), the store dropped from the page cache, four validators.
The target is serving within 2 s. A cold read is by commitment, at random, over a new connection.

| Commit | Serving after, s | Cold read p99, ms | Resident, MB |
|---|---|---|---|
| 3fb95cb | 0.48, 0.08, 0.11; 0.29, 1.10, 0.11 | 6.9, 5.5, 2.4; 5.4, 4.7, 2.1 | 71 to 75 |
| Before the fix above | **2.88**, 0.04, 0.11; 1.49, 0.08, 0.03 | 9.5, 4.2, 3.2; 7.1, 2.4, 3.1 | 69 to 76 |

**Joining by headers** a chain of the same 1,555,200 heights with a window of an hour, on loopback: 49, 64 and 67 s, at 97 to 109 MB.

## Left open

- A follower syncs from the peers that it has, which are mostly validators. It does not go looking for a follower to spare them.
- A stuck follower then tried only its nearest eight or so contacts. `catchup.Scout` now tours them all for expired and damaged blocks.
- A node had no limit in bytes for sync. It [has one now](uplink.md).
