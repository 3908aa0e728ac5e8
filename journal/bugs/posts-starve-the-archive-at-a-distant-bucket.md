# Posts starve the archive at a distant bucket

- **Bug:** 6630
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestPostsDoNotStarveTheArchiveAtADistantStore`

**How it showed.** A bucket took 0.3 s a request, and five small frames came each second. After 130 s, 350 of 641 puts had failed, and 109 frames that the node had confirmed had expired unarchived. No release had this.

**Cause.** A post saves its own block if the worker that follows the chain is a second late. Each block then made sure of the store with a get of its own, under the lock that the worker needs twice for each save. That queue grew without bound.

**Fix.** The posts of a segment share one draft and take turns at it. Each put has all blocks that have come by then. A look at the store also serves all who waited for it.

**Cost.** None beyond what a post already paid: its answer waits for several round trips to a slow bucket.
