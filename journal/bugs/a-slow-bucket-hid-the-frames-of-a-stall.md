# A slow bucket hid the frames of a stall

- **Bug:** 6823
- **State:** fixed
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestAFrameThatWasSavedInAStallIsServedFromASlowStore`

**How it showed.** At 1.1 s a request and without nodes, frames that were saved in a stall always got 503.

**Cause.** A read made two uncached loads in turn.

**Failed attempt.** The second begins after at most 250 ms.

That cured it, but made more loads at a slow store than `TestASlowStoreGivesExpiredFramesWhilePostsGoOn` allows.

**Fix.** If the archive's progress does not list the height, both loads begin at once. The headers of a stall are now shared and cached like the others, and their load outlives the read, so at a slower bucket a retry succeeds.

**Cost.** Two more requests for a read of a stored height that the progress does not list yet.
