# A proxy loses the last frames that it confirmed

- **Bug:** 4201
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFrameIsInTheArchiveWhenItsPutIsAnswered`, `TestAFrameIsInASlowArchiveWhenItsPutIsAnswered`, `TestAnArchiveKeepsUpWithPostsInEveryBlock`

**How it showed.** A proxy was stopped within a second of some puts, and stayed down for the window and 256 blocks more. 7 to 13 of 24 confirmed frames got 503. The gap was reported.

**Cause.** A put was answered up to a second before its block was saved, and the headers of a long gap are not fetched after they have expired.

**Fix.** A post is answered once the store has its blobs and its block. If the archive has not taken them within a second, the post writes them itself, from the bytes that it holds. If no node gives the block, it gets 504.

The proxy must go on posting while its store is down. Such a post is answered as soon as a request to the store has failed, and its height counts as missing at once. That frame is lost if it expires before the store is back.

**First attempt.** The answer waited for a second at most, which left the loss to any slower store.

**Cost.** A post takes as long as the store does. When a store begins to hang, posts wait up to 10 s until it counts as failed.
