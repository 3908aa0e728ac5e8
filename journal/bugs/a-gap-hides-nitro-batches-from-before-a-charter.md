# A gap hides a proxy's Nitro batches from before a charter

- **Bug:** 2622
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAGapHidesNoBatchFromBeforeACharter`

**How it showed.** A batch was stored with a scope. The proxy was once away for longer than the window, and later a charter began. After a restart with the nodes down, the archived batch was "unavailable".

**Cause.** A block of a retired charter needs a path of headers from a later one. The archive has none across the gap, and stores none that the client fetches.

**Fix.** The archive [fetches the headers of a gap of any length](a-long-gap-of-headers-was-never-mended.md), so its own lead across.

**Cost.** The same as there.
