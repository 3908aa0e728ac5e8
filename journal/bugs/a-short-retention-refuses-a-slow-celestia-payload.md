# A short retention refuses a slow Celestia payload

- **Bug:** 12904
- **State:** open
- **Found by:** a model that tested the fix of 7260
- **Tests:** `TestALargePayloadCountsThoughItGetsOneSlotABlock`

**How it shows.** With a retention of 450 blocks, a rollup with one slot of six submitted 14 MB beside three busy ones. Every try got 503, since its pieces were "too far apart". By the finder's estimate that takes a retention of under 20 minutes. No release has the bug.

**Cause.** From version 4 on, readers count only pieces that the nodes keep for as long as the manifest. That is the store's grace, or the time that the largest payload needs with half of each block.

**Why the fix stays.** Without it such a height answered wrongly later, where this is a refusal.

**An attempt that was not landed.** From version 4 on, the grace was at least 256 block intervals, or half of the window if that is less. This bug's test then passed, and so did that of [7260](a-node-can-lack-the-pieces-of-a-celestia-height.md) at version 4. The quick tests of the client, the API and catch-up passed too, but for one that names the old grace.
The grace also decides when a node jumps, when a segment ends and when blocks leave the disk, and nearly every fault test has so short a retention. The simulator's seeds and the process tests were not run with it, so it was left out. It would keep up to 256 more blocks, and changes nothing for a retention of over 43 minutes at a block a second. It must come before version 4 is released, since it decides which payloads a height has.
