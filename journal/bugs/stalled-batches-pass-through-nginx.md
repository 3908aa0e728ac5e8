# Stalled batches pass through nginx

- **Bug:** 6763
- **State:** fixed
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestStalledBatchesLockNobodyOutOfNginx`, `TestOneSendersStalledBatchesKeepNoOtherOfItsRelayOut`, `TestMadeUpSendersTakeNoMemoryFromAnotherAddress`

**How it shows.** A node with `api.open_posts` is behind the sample nginx. One address stalls 60 batches, and another's batches and large frames get 429. Small posts pass.

**Cause.** Since the fix of bug 3122, nginx passes a batch on while it arrives. The node sees one stranger, who holds the budget for posts.

**Why that fix stays.** Without it, a large batch fails in plain use. This bug needs open posts, which are off by default, and a hostile caller.

**Fix.** The node divides a stranger's memory for posts among the addresses that come last in its `X-Forwarded-For`. So whoever holds the most behind a reverse proxy gives way, as it would without one. The header needs no trust, since it only divides the share of the address that sends it.

**Rejected, untried.** To have nginx buffer the batches without a token. A node with open posts ignores a made-up token, so that would pass.

**Cost.** An upload that gives way loses its connection, so nginx answers it with 502.
