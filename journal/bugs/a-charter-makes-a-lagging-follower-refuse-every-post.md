# A charter makes a lagging follower refuse every post

- **Bug:** 10906
- **State:** open
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestALaggingFollowerTakesPostsOnceACharterHasBegun`

**How it showed.** A follower with 7 Mbit/s was 12 s behind a chain of 1.2 MB/s, and gave every post its receipt within half a second. A charter then changed one limit. All 80 posts in the 40 s after it was in force got 503, and in a longer run all for 120 s. A change of the registry cost 29 refusals in 20 s.

**Cause.** The head cannot pass a header with a pending change. By the time that the tip has, the head is over 20 s old, so `Ahead.KeepsUp` is false. The follower's `Tend` in package early fetches commits only while that holds. So the head never moves again until the blocks are within 20 s. [10907](a-follower-that-fell-behind-in-a-quiet-while-refuses-every-post.md) has the same cause.

**What a fix needs.** Let the head grow whenever it can and a client has asked, even one that was refused, and use `KeepsUp` only to admit posts. Both tests pass if `Tend` fetches commits whether or not anybody waits, but every lagging follower would then fetch each header twice more. A node that is over `MaxAhead` behind gains nothing, and should not fetch. Posts would still be refused while the change is pending.
