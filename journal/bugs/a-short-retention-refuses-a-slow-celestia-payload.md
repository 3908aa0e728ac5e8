# A short retention refuses a slow Celestia payload

- **Bug:** 12904
- **State:** open
- **Found by:** a model that tested the fix of 7260
- **Tests:** `TestALargePayloadCountsThoughItGetsOneSlotABlock`

**How it shows.** With a retention of 450 blocks, a rollup with one slot of six submitted 14 MB beside three busy ones. Every try got 503, since its pieces were "too far apart". By the finder's estimate that takes a retention of under 20 minutes. No release has the bug.

**Cause.** From version 4 on, readers count only pieces that the nodes keep for as long as the manifest. That is the store's grace, or the time that the largest payload needs with half of each block.

**Why the fix stays.** Without it such a height answered wrongly later, where this is a refusal. A longer grace for short retentions would cure both, and has not been tried.
