# Lost packets with a bare quorum

With a third of the validators down every vote is needed. Each step then waits for the unluckiest of all links, and TCP repeats a lost packet after a round trip at best,
and a lone one after two and 200 ms. A lost shard also holds up the vote or the seal behind it. Keeping bulk inside the node does nothing for that.

All figures are simulated, by `TestLostPacketsCostABareQuorumLittle` with `-tidewater 60`: five regions, 19 validators dead, the eager pace, Tidewater's traffic for 30 s, and 1% loss between regions.
Each cell has the seeds 1, 2 and 3. A run has about 90 posts, so its p99 is its slowest post, and only the means tell designs apart.

| Each adds to the last | Mean wait, s | Seal to decision | Slowest post |
|---|---|---|---|
| No loss | 0.87, 0.87, 0.83 | 0.45, 0.43, 0.42 | 1.4, 1.4, 1.6 |
| 1% loss | 1.61, 1.40, 1.45 | 0.69, 0.67, 0.65 | 3.4, 2.6, 2.6 |
| Ask a neighbour whenever the votes stop for 30 ms | 1.39, 1.34, 1.27 | 0.65, 0.61, 0.63 | 2.5, 2.5, 2.5 |
| The same, once the stream named rows | 1.36, 1.46, 1.30 | 0.64, 0.62, 0.60 | 2.6, 2.7, 2.4 |
| After 20 ms, and pass the seal to two neighbours | 1.40, 1.29, 1.23 | 0.63, 0.67, 0.59 | 2.8, 2.4, 3.0 |
| **Pull rows from a neighbour that has prevoted** | 1.21, 1.33, 1.17 | 0.53, 0.63, 0.58 | 2.3, 2.4, 3.0 |

Among 31 validators, for 20 s, the three together took the means from 1.88, 13.6 and 2.30 to 1.57, 1.65 and 1.41. In the run of 13.6 the chain had fallen behind its load.

**The first guess was the votes, and it was a third of the truth.** A timeline of each height showed the rest. With polling alone, the last validator saw the seal after 230 ms, where it takes 147 without loss.
Passing the seal on brought that to 143, and gained nothing, because the last prevote then waited for its rows instead. Only both together moved it, from about 320 ms to 290. Without loss it comes after 220.

**What it costs.** Nothing while a seventh of the validators that the last block has heard could be spared. Otherwise two more seals for each validator and height, and up to twelve questions a step, all within the region.
Polling at all times raised the repairs of a bare quorum without loss by a third, and gained it nothing.

**What is left** is [bug 680](bugs/lost-shards-delay-a-bare-quorum.md). The target was a p99 of 2 s, and is missed. A shard of several packets is hit far more often than a vote, at each of two hops, and a bare quorum can spare only a sixth of its shards.
The way from an origin to the proposer also takes 0.15 s longer. Not tried: more parity while the quorum is bare, which a proposer that deals ahead would have to name in its label, and neighbours that pool their shards.
