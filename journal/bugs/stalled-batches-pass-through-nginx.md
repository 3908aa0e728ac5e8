# Stalled batches pass through nginx

- **Bug:** 6763
- **State:** open
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestStalledBatchesLockNobodyOutOfNginx`

**How it shows.** A node with `api.open_posts` is behind the sample nginx. One address stalls 60 batches, and another's batches and large frames get 429. Small posts pass.

**Cause.** Since the fix of bug 3122, nginx passes a batch on while it arrives. The node sees one stranger, who holds the budget for posts.

**Why that fix stays.** Without it, a large batch fails in plain use. This bug needs open posts, which are off by default, and a hostile caller.

**Suggested fix, untried.** Have nginx buffer the batches that carry no token.
