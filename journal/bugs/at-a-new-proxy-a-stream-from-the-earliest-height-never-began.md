# At a new proxy a stream from the earliest height never began

- **Bug:** 12721
- **State:** fixed
- **Found by:** a model that tried to break the fixes of the proxy
- **Tests:** `TestAStreamFromTheEarliestHeightPassesOverWhatExpiredBeforeTheProxyBegan`, `TestAStreamFromTheEarliestHeightSkipsNothingWhileALostProgressIsRebuilt`

**How it showed.** A proxy first started on a busy chain that was older than its window. `from_height=0` got 503 for good. No release had the bug.

**Cause.** The first fix of 10412 took the lowest header in the store for the earliest height. A fill leaves headers whose blobs expired before it got them, and more are fetched below those.

**Fix.** The progress has `start`: the lowest height that was saved whole from the nodes, or found with a blob. The stream begins there, or at the nodes' edge if that is lower. It gets 503 while a lost progress is being rebuilt.
