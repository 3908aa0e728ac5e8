# A new index of the same blobs passed for that of the volume

- **Bug:** 7401
- **State:** fixed
- **Found by:** a model that tested the store's fixes
- **Tests:** `TestAnIndexOfOtherSegmentsIsNoticedThoughItsLastBlocksAgree`

**How it showed.** On a young chain, an archive with a new disk ran once before the volume of its blobs was mounted, and fetched them all again. With the volume back, it took intact blobs for damaged.

**Cause.** Its segment ended at the same byte as the volume's, so the last entry agreed, but it had the blobs in other places.

**Fix and cost.** Those of [bug 7400](an-empty-last-block-hid-another-volumes-index.md).
