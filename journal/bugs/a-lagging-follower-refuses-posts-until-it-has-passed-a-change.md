# A lagging follower refuses posts until it has passed a change

- **Bug:** 12960
- **State:** open
- **Found by:** a model that fixed 10906
- **Tests:** `TestALaggingFollowerTakesPostsWhileACharterIsPending`

**How it showed.** It is what the fix of [10906](a-charter-makes-a-lagging-follower-refuse-every-post.md) has left. A follower with 7 Mbit/s was 12 s behind a chain of 1.2 MB/s when a charter was proposed. It answered posts with 503 for 35 s, and then gave receipts again within a second, although it was 32 s behind by then.

**Cause.** The head passes no header that has a document, or a pending charter or registry. So it stands still until the tip has passed the change. The refusals come at once, and a client that has another node loses nothing.

**What a fix needs.** The head must cross the change. The follower would fetch the document ahead of its block, verify later certificates by the next charter, and give its pool the limits and the registry as of the head. That was not tried.
