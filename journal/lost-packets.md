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

## Loss was taken for overload

A timeline of each height at W2's 4.2 blobs a second, simulated with hashes for signatures, and with cores twice as fast as the test's:

- **Among 120 validators the shards are not the trouble.** The last prevote came 0.10 to 0.38 s after the seal, and the commit after 0.27 to 0.53 s, where an empty block takes 0.28. Of 81 posts the median waited 0.96 s, as on the separate machines, and the slowest 1.80 s.
  Blocks in a burst came 0.5 to 0.8 s apart, since a proposer waits up to 0.25 s for the bytes that it has asked for. So a burst of over six blobs sets the tail.
- **Among 30 the chain collapsed.** A far connection carries 47 kB of each full block, which takes several round trips at 1% loss. After a few slow heights validators took the network for overloaded, and so gave up loans, stripes and small rows. Votes then took 1.6 to 2 s, and that never ended.

A validator now times its neighbours' loans. While they come within 20 ms, cores and links have room, so it does not count as overloaded and does not stretch its waits for a loan. It also asks 24 times in place of 12.

| 30 validators, seeds 1 to 3 | Mean wait, s | Seal to decision | Slowest post |
|---|---|---|---|
| 4.2 blobs a second, before | 6.68, 4.43, 2.54 | 1.33, 0.76, 0.71 | 26.6, 13.1, 6.2 |
| Now | 3.46, 1.64, 1.98 | 0.72, 0.68, 0.76 | 13.7, 3.6, 4.8 |
| 3 blobs a second, before | 1.64, 1.60, 4.54 | 0.69, 0.65, 0.71 | 3.2, 3.0, 15.5 |
| Now | 1.58, 1.73, 1.44 | 0.68, 0.74, 0.61 | 3.0, 4.0, 3.1 |

Lending each row three times over changed nothing. Asking once half of a row is here gave means of 2.50, 3.68 and 1.70 at three blobs a second.
**Bug 680 stays open.** What is left among 30 is TCP's window on a lossy connection, and more parity would only add to its bytes. No gain is to be expected among 120, where the chain never counted as overloaded.
