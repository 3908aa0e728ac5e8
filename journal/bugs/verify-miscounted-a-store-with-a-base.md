# `barge verify` miscounted a store with a base

- **Bug:** 9351
- **State:** fixed
- **Found by:** a model that backed up and restored a node that was filling
- **Tests:** `TestVerifyCountsWhatAStoreWithABaseHolds`

**How it showed.** It called all 6,169 headers of a restored store sound, of which 2,006 were missing, and did not say that nearly all blobs were. Of a full store it counted only the blocks above the base. No release had the bug.

**Cause.** It counted the blocks below a base as an archive's skipped ones, and every height as a header.

**Fix.** It counts what the store holds, and says if that is still filling. So does `barge restore`.
