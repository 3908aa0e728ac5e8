# The followers of a returning region all fetched the same blocks

- **Bug:** 116
- **State:** fixed
- **Found by:** the simulator
- **Tests:** `TestFollowersAskTheirValidatorsForDifferentBlocksThatNoNeighbourHas`, `TestABlockBeyondTheWindowThatNoPartnerBringsIsFetchedByTheNext`, `TestARegionReturns`

**How it showed.** The last follower of a returning region was at the tip after 9.4 to 10.6 s, by the seed, where the limit is 10.

**Cause.** Every follower asked its validator for the lowest block that it lacked. All 24 validators so sent the same blocks at the same time, and the region went at the pace of one uplink, 17 blocks a second.

**Fix.** A follower asks a validator for a block drawn by lot from those that no follower nearby has. The last is then at the tip after 8.2 s. Over lossy links the validators missed their 9 s when one block was stuck beyond the window, since nobody tried it again before the window got there. The next validator now does, after 3 s. The tests and their limits are unchanged.

**Cost.** A follower commits in larger bursts while it shares.
