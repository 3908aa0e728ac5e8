# A node whose blobs were gone was live before it had them back

- **Bug:** 281
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestANodeThatHasLostItsBlobsIsLiveOnlyOnceItHasThemOrEveryPeerLacksThem`

**How it showed.** Four validators in turn came back with an empty `store/blobs` beside their index. Each was `live` and ready within 5 s, with nearly all blocks still to repair.
An operator who waited for just that lost 28 of 40 sampled blobs for good.

**Cause.** The state went by the tip alone. What the survey finds had no part in it.

**Fix.** A node is `syncing`, and so not ready, until the survey has reported on its first blocks, and while peers are sending it blocks that the survey has found. After 10 s with [too few](a-drip-of-lost-blocks-kept-nodes-not-ready.md) it is live, since every node may have lost them.

**Cost.** Such a node refuses what needs a live one until it has refilled, or for 10 s after each start if no peer has those blocks.
It votes meanwhile: its tip and its signing record are current, and damage that a third of the validators share must not halt the chain.

**Since.** The trial is gone: see [12350](a-stalled-refill-passed-for-live.md). Such a node is now `filling`, and serves.
