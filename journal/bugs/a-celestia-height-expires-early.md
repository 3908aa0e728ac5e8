# Another writer's manifest makes a Celestia height expire early

- **Bug:** 3210
- **State:** fixed
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestAnotherWritersManifestDoesNotMakeACelestiaHeightExpireEarly`

**How it shows.** A manifest of pieces that were 13 s old shared a block with a rollup's `Submit`. With a window of 30 s, `blob.GetAll` said "expired" at every node 8 s early.

**Cause.** A payload counts at its manifest's height, but its pieces expire with their own blocks. One expired piece fails the whole height.

**Fix.** A Celestia read goes by the window of the height that is asked for. It takes older pieces from the disk, where they stay for over five more hours with the default retention. A piece counts only if it is at most two hours older.
Counting other manifests than before was rejected, because it changes what rollups derive from old heights. So was passing over an expired payload, since one height would then have two answers.

**Cost.** Through Celestia's RPC a piece can be read for up to two hours after its own window. A node that does not hold it answers 503, which is [bug 7260](a-node-can-lack-the-pieces-of-a-celestia-height.md).
