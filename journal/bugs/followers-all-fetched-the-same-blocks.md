# The followers of a returning region all fetched the same blocks

- **Bug:** 116
- **State:** fixed
- **Found by:** the simulator
- **Tests:** `TestFollowersAskTheirValidatorsForDifferentBlocksThatNoNeighbourHas`, `TestARegionReturns`

**How it showed.** The last follower of a returning region was at the tip after 9.4 to 10.6 s, by the seed, where the limit is 10.

**Cause.** Every follower asked its validator for the lowest block that it lacked. All 24 validators so sent the same blocks at the same time, and the region went at the pace of one uplink, 17 blocks a second.

**Fix.** A follower asks a validator for a block drawn by lot from those that no follower nearby has. The test and its limits are unchanged.

**Cost.** A follower commits in larger bursts while it shares.
