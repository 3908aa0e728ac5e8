# A charter makes a lagging follower refuse every post

- **Bug:** 10906
- **State:** fixed
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestALaggingFollowerTakesPostsOnceACharterHasBegun`

**How it showed.** A follower with 7 Mbit/s was 12 s behind a chain of 1.2 MB/s, and gave every post its receipt within half a second. A charter then changed one limit. All 80 posts in the 40 s after it was in force got 503, and in a longer run all for 120 s. A change of the registry cost 29 refusals in 20 s.

**Cause.** The head cannot pass a header with a pending change. By the time that the tip has, the head is over 20 s old, so `Ahead.KeepsUp` was false. The follower's `Tend` in package early fetched commits only while that held. So the head never moved again until the blocks were within 20 s. [10907](a-follower-that-fell-behind-in-a-quiet-while-refuses-every-post.md) has the same cause.

**Fix.** `KeepsUp` only admits posts. A follower that is over eight heights behind moves its head for a minute after any client's post, even one that it has refused. It does not if it is over `MaxAhead` behind, where that gains nothing.

**Cost.** Such a follower fetches each header twice more. It still refuses posts, at once, from when its head meets a pending change until its tip has passed that change. That is [12960](a-lagging-follower-refuses-posts-until-it-has-passed-a-change.md).
