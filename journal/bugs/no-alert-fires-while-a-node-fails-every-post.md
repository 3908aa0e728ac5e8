# No alert fires while a node fails every post

- **Bug:** 3116
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestANodeThatFailsEveryPostRaisesAnAlert`

**How it shows.** A token's file is cut short, or unreadable after a copy. Every post gets 503, `barge_posts_total` counts no failure, and `BargePostsFailing` is not pending.

**Cause.** Only what reaches the replica is counted. A payload also counts as many quick posts, which hides a slow one.

**Suggested fix, untried.** Count each request once, in the API. Leave out only callers that show no credential.
