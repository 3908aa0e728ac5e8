# A follower that fell behind in a quiet while refuses every post

- **Bug:** 10907
- **State:** open
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestAFollowerThatFellBehindWhileNobodyPostedTakesPosts`

**How it showed.** A follower on a slow link fell 25 s behind while nobody posted there. All of the next 40 posts got 503 at once. With a client from the start, posts took 0.1 to 0.4 s up to 41 s behind, and got 503 only from about 512 blocks behind, which is `MaxAhead`.

**Cause.** The head moves only while a client waits, so it stays at the tip. Once that is over 20 s old, `Ahead.KeepsUp` is false. Posts are then refused before they can wait, and no commits are fetched.

**What a fix needs.** The same as [10906](a-charter-makes-a-lagging-follower-refuse-every-post.md).
