# A rollback undoes a revocation

- **Bug:** 3110
- **State:** open
- **Found by:** a model that used the system by its documents
- **Tests:** `TestARevokedKeyStaysOutAfterTheRevocationsBlockIsGivenUp`

**How it shows.** An order gave up the block of a revocation. The revoked key posted into the rollup's namespace at once. Its follower stayed out, so the revocation looked intact, until an unrelated change of the registry let it in.

**Cause.** Posts go by the chain's registry alone. Sessions go by `revoked.bin`, until a registry of any era reaches its number.

**Suggested fix, untried.** Have `barge order` carry the revocations that it gives up, and never drop a key from `revoked.bin`. The test covers the post.
