# Another writer's manifest makes a Celestia height expire early

- **Bug:** 3210
- **State:** open
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestAnotherWritersManifestDoesNotMakeACelestiaHeightExpireEarly`

**How it shows.** A manifest of pieces that were 13 s old shared a block with a rollup's `Submit`. With a window of 30 s, `blob.GetAll` said "expired" at every node 8 s early.

**Cause.** A payload counts at its manifest's height, but its pieces expire with their own blocks. One expired piece fails the whole height.

**Suggested fix, untried.** Keep a piece readable until its manifest expires. Counting other manifests than now is unsafe, because it changes what rollups derive from old heights.
