# One slow neighbour kept a returning region behind

- **Bug:** 29
- **State:** fixed
- **Found by:** an independent review of storage and catching up
- **Tests:** `TestOneSlowNeighbourDoesNotKeepARegionBehind`, `TestNoCrowdOfLiarsKeepsARegionBehind`, `TestANodeSharesAgainIfFetchingAloneIsNoFaster`

**How it showed.** One member named the region, and sent each true block after 1.9 s. Nodes that shared their catch-up got 0.55 blocks a second, and never asked the far peers.

**Cause.** A block that a peer nearby claimed was never fetched from afar, and a complete reply was never held against its sender.

**Fix.** Sharing is judged by its result, and not peer by peer. If in 10 s it has brought blocks at less than four times the pace of the chain, the node fetches by itself for as long as that is faster.

**Cost.** A region whose links allow less than that pace spends one trial of 10 s in two on fetching alone, when a block may cross the ocean several times. Not measured. Liars can still hold a region to four times the pace of the chain.
