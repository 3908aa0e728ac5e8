# A new node was live without a blob whose only sound copy was away

- **Bug:** 9640
- **State:** fixed
- **Found by:** a model that tested joining
- **Tests:** `TestANewNodeIsNotLiveWhileTheOnlySoundCopyOfABlobIsAway`

**How it showed.** A blob was damaged at every node but one, which was down. A new node took the rest of its block, and said `live`.

**Cause.** As in [10101](a-node-was-live-with-half-a-block.md): a block that had come in part counted as held.

**Fix.** [The block counts](../wholeness.md) until it is whole, or the absent validator has said that it lacks it too.
