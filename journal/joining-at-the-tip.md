# Joining at the tip

An empty node fetched its window oldest first, after every expired header. By extrapolation it took no post and cast no vote for 31 hours at six blobs a second, and for 6 to 14 days at 30 MB/s.

## What it does now

It takes the highest commit as a base, with the headers that it needs to judge the next block: the retry window's, and the 4,160 heights that a charter's readiness can name.
The rest is the store's *debt*: the highest block that it lacks, and the span of missing headers. The blocks are older blocks, like an archive's, and the archives' backlog fetches them.
A full store has no debt, and its state is that of format 10 byte for byte. So there is no migration.

## Decisions

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where does the window start before the headers reach it? | Where it was: at 1 for an empty store. It rises once a header proves expiry | Starting at the lowest header and lowering it. Every reader of the bounds would have taken the unknown for expired |
| When is a base worth it? | Over 128 blocks behind, or as many as could hold 2 GiB | Syncing forward and jumping if that proves slow. A power cut in between leaves unexpired blocks, and then days of sync |
| Who may replace a base? | A process that began empty or wholly expired, until it has caught up once | Only one that has taken a base. A liar could show it block 50 first, and it would sync forward for good |
| What of the blocks from before a replaced base? | They stay, and are not served until the headers lead to them. If they do not, the node stops | Deleting them, which needs proof that it lacks |
| Is a node full without the expired headers? | No | Yes. Replacing each disk in turn would then lose headers that nobody can make again |
| What does it tell a peer that asks for a block which it owes? | That it withholds it | That it is pruned, as an archive says of a gap. Another archive would take the block for lost |
| Do archives take a base? | No | Peers prune the oldest blocks while it fetches the newest, and a new archive beside its twin would no longer begin at height 1. So bug 449 stays as it was, and so does 5036, which has no fix |
| Where are the blocks written? | On a worker. Their bytes go to the shelves before the store's lock is taken | On the loop, as an archive's were. It is now the same for those |

A rebuild of the index cannot tell which headers the store had. Far enough below a base, with no file of headers above it, it stops at the first that is missing and owes the rest.

## The past

A long past, of over 16,384 expired heights, comes in two passes. The first stores headers and traces, whose keys follow each other. The second adds the hints, whose keys are random. It runs once the node is live, and only while the index has slack.
Until it ends, a lookup that finds nothing says 503. A pointer needs no hint. A rebuild of the index likewise ends with the window, and takes the past from its own files while the node runs.

So the hints are apart in time, but not in place. Sorted files of their own would be cheaper to write, but need an external sort, or a seek in each at every miss.

## Figures

One run each, on four cores of a crowded machine. `BenchmarkJoinAtTheTip` empties one of four validators on links of 100 Mbit/s. The others take the harness's light load.

| History | Votes, and has served its own post | Window | Live |
|---|--:|--:|--:|
| 200 full blocks, 157 MB | 2.6 s | 14 s, at 89% of the link | 14 s |
| 2,000 full blocks, 1.57 GB | 2.6 s | 139 s, at 91% | 139 s |
| 20,000 blocks of six small blobs, the last two hours unexpired | 2.4 s | 4.7 s | 4.7 s |
| 200,000 of those | 2.6 s | 4.3 s | 16 s |

`BenchmarkAPast` times the store alone. Before, at up to 100 million, a trace with its hints took 10 to 16 µs, with stalls of 21 s, and the node voted only afterwards.

| Expired blobs | A trace | Its hints, later | Longest call |
|---|--:|--:|--:|
| 1 million | 1.2 µs | 6.8 µs | 0.17 s |
| 10 million | 1.6 µs | 8.0 µs | 0.10 s |
| 100 million | 2.4 µs | not run to its end | 0.44 s |

The last line misses the aims of 2 µs and 0.2 s. Other tests shared its cores.

## What failed

- **The first threshold was 64 blocks, and 8 with large ones.** Tests of forward sync with 20 and 100 blocks took a base, and gained nothing by it.
- **Five of the first 120 storms failed, all with a past of 4,600 blocks.** The simulator's links have 1 to 2 Mbit/s, so a reply of 1.25 MiB outlasts every timeout, in forward sync too. One base took 66 s. Those seeds now get links that carry their past in a few seconds. A real link of under 5 Mbit/s would have the same trouble.
- **Only one of those storms left headers missing.** One reply holds 3,000 small headers, and the descent stored all of it. It now stops at the last that it needs.
- **A new operator's consent may name any block of the window,** and a node that lacked that header stopped. It now keeps such a note on trust, and votes for no announcement of it until the header has come.
- **The hints of 300,000 small blocks took over 90 s on a starved machine,** and a test failed. Each height cost two seeks. A step now scans its heights.
