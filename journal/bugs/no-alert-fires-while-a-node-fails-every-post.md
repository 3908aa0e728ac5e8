# No alert fires while a node fails every post

- **Bug:** 3116
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestANodeThatFailsEveryPostRaisesAnAlert`

**How it showed.** A token's file is cut short, or unreadable after a copy. Every post gets 503, `barge_posts_total` counts no failure, and `BargePostsFailing` is not pending.

**Cause.** Only what reaches the replica is counted. A payload also counts as many quick posts, which hides a slow one.

**Fix.** The API counts each request once, by its answer. It leaves out only a caller without a credential that is refused before its upload. The node's own counting is gone.

**Cost.** Anybody can raise this warning with posts that show a false token.
