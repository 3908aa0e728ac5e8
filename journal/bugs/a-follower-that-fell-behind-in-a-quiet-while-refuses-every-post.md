# A follower that fell behind in a quiet while refuses every post

- **Bug:** 10907
- **State:** fixed
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestAFollowerThatFellBehindWhileNobodyPostedTakesPosts`

**How it showed.** A follower on a slow link fell 25 s behind while nobody posted there. All of the next 40 posts got 503 at once. With a client from the start, posts took 0.1 to 0.4 s up to 41 s behind, and got 503 only from about 512 blocks behind, which is `MaxAhead`.

**Cause.** The head moved only while a client waited, so it stayed at the tip. Once that was over 20 s old, `Ahead.KeepsUp` was false. Posts were then refused before they could wait, and no commits were fetched.

**Fix.** The same as for [10906](a-charter-makes-a-lagging-follower-refuse-every-post.md).

**Cost.** The first post after a quiet minute still gets 503, and sets the head moving. To move it without clients would take the link from a follower that needs it for blocks.
