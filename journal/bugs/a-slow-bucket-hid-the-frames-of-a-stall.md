# A slow bucket hid the frames of a stall

- **Bug:** 6823
- **State:** open
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestAFrameThatWasSavedInAStallIsServedFromASlowStore`

**How it showed.** At 1.1 s a request and without nodes, frames that were saved in a stall always got 503.

**Cause.** A read made two uncached loads in turn.

**Failed attempt.** The second begins after at most 250 ms.

That cured it, but made more loads at a slow store than `TestASlowStoreGivesExpiredFramesWhilePostsGoOn` allows.
