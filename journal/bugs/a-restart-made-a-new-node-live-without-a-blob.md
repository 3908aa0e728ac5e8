# A restart made a new node live without a blob

- **Bug:** 9641
- **State:** fixed
- **Found by:** a model that tested joining
- **Tests:** `TestANewNodeIsNotLiveWhileTheOnlySoundCopyOfABlobIsAway`, `TestDamageThatAReadHasFoundOutlastsARestartAndTheIndex`

**How it showed.** The scene of [9640](a-new-node-was-live-without-a-blob-that-was-away.md), with a restart of the new node.

**Cause.** The survey found the block on record, and the node gave its refill up after a trial.

**Fix.** [No part of the value](../wholeness.md) is only in memory, or passes with time.
