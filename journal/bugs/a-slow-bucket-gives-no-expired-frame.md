# A slow bucket gives no expired frame

- **Bug:** 6631
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestASlowStoreGivesExpiredFramesWhilePostsGoOn`

**How it showed.** At 0.7 s a request and one put a second, 6 of 6 reads of an archived frame and 8 of 8 Celestia heights failed. No release had this.

**Cause.** Posts left a part for each block, 34 in a segment, and those took six round trips to read. A segment was cached only if no part of any segment had been written meanwhile.

**Fix.** Posts leave [one part in a segment](posts-starve-the-archive-at-a-distant-bucket.md). Readers share the load of a segment, which goes on if they leave. Only a write to that very segment keeps it out of the cache.

**Cost.** A load still takes two round trips, where a single file took one. At over about 1.9 s a request, the first read of an expired segment gets 503, and a later one finds it cached.
