# Followers' posts crowd out the shards on slow links

- **Bug:** 1063
- **State:** open
- **Found by:** playing `TestSaturatedLinksCarryFewCopies` on other seeds
- **Tests:** `TestSaturatedLinksCarryFewCopiesOnOtherSeeds`
- **Known issue:** If followers offer far more than slow links carry, on a chain with large blocks, their posts crowd out the shards. Rounds are then lost, and the rate falls to a third of the links' or less.

**How it shows.** Ten simulated validators have links of 50 Mbit/s, which could carry about 43 blobs a second, and five followers keep 512 blobs waiting. Over a minute, eight seeds committed 5.8 to 13.4 blobs a second, and lost up to 9 rounds of 35.
The test's own 12 s break its limit on about half of the seeds, so an unrelated change can make it fail.

**Cause, as far as it is known.** In one trace the followers' posts took over a third of all validators' downlinks without a pause, packets were dropped, and a round's shards came up to 8 s after its seal.
