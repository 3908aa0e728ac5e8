# A rollup's wait under a flood

2027-01-08

## The problem

With 39 of 120 validators flooding, the median post waited 1.43 s and the slowest 10.2 s, where the target is a p99 of 2 s ([the run](many-machines.md)). These had different causes.

**The slowest** entered at followers whose three gateways all flooded, as one in 27 must. Such a follower waited for four full blocks, and then replaced one gateway every 5 s, perhaps by another flooder.
That pace is for overload, in which every follower distrusts its gateways. The headers could have warned it, but listed a flooder as heard whenever one of its votes had got into a commit.

**The median** was the pace. Junk spent each slot as it was earned, so an eager chain made one full block a second, and a burst of twelve blobs needed two seconds whatever the network did.

## What changed

| Change | Why overload does not set it off |
|---|---|
| A header omits a throttled signer if the others are a quorum | No honest validator exceeds its budget |
| A follower whose gateways are all omitted dials three others at once, and prefers those that are heard | Every header lists a quorum. And see the next row's limit |
| So does one whose post a block has left out after 0.93 s, if that block had room, or if the post is a rollup's and the block was mostly of the commons | Full blocks of its own kind do not count, nor does a block that is empty, late or has an older post of the node, a backlog on a wide chain, or a pool of over 6 MiB. It can do this three times, and then once a minute |
| Posts beyond their shares leave the eager pace three blocks of credit | The chain may save ten, so no slot is lost. A block that stops at that line counts as full, so entry nodes refuse a flood as before |

| Turned down, and not built | Why |
|---|---|
| Five gateways | One follower in 243 still has only liars, and each post is uploaded five times for ever |
| A late post goes to more validators, and the gateways stay | The follower cannot tell who got it through, so each later post would be late too |
| A gateway confirms that it has offered a post | A liar confirms too |

## Figures

One run each, on four cores of a busy machine. No follower of these runs drew three flooders.

```
barge bench --signed --wan --validators 25 --followers 12 --flooding-validators 8 --flooding-followers 2 --duration 25s --reads 0 --seed 1
```

| Each adds to the last | Mean, s | p50 | Longest of 86 | Lost rounds |
|---|---|---|---|---|
| `0afe5bef` | 1.24 | 1.20 | 2.24 | 2 |
| The headers and the gateways | 1.17 | 1.10 | 2.15 | 0 |
| A first draft of the headroom | 0.90 | 0.91 | 1.52 | 0 |

**That draft was wrong.** It cut the excess only from blocks with a rollup's post, and had other blocks wait for the credit. But validators hurry a proposer while a post within the commons' share waits, and a hurried block of junk spent all the credit.
The simulator showed it: a burst of ten waited 1.94 s. It waits 0.63 s now that every block which is due is cut. There, the first post at a follower whose gateways all drop posts waits 1.98 s, and the later ones at most 0.65.

**The first rule for gateways made overload worse.** Among 60 simulated nodes on one core, blocks have room and still pass posts over. Followers drew new gateways 16 times, and a validator got 116% of its bound on work.
All those blocks were empty or late, so such blocks no longer count.

**What it costs.** A flooded chain makes two blocks a second in place of one. That took a validator 8% more CPU, and 5% more bytes for each that was saved. After a launch, posts beyond their shares wait up to 3 s for the credit.

**What is left.** Gateways that vote and silently drop posts still cost each such follower's first post one to two seconds.
