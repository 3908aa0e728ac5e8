# A full disk forgot what it had pruned

- **Bug:** 158
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestWhatAFullDiskGaveUpStaysExpiredUnderTheOldWindow`
- **Known issue:** If a node with a full disk is given a shorter window, is stopped just as it has deleted what that lets it, and is then given the longer one again, it says 503 for those blobs and not 410. That lasts until a peer supplies them or they leave the longer window.

**How it showed.** [storage.md](../../docs/storage.md#retention) admitted it. In the test the store calls such a blob damaged.

**Cause.** A full disk has no room to record a new `earliest`, so the blobs go first. Afterwards they look like segments that were lost, which must be repaired.

**Fix.** None yet, and none has been tried. It needs a place for the new bound that is allocated beforehand, and written before the first segment goes.

**Cost.** None.
