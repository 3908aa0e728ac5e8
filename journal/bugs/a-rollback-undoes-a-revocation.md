# A rollback undoes a revocation

- **Bug:** 3110
- **State:** partly fixed
- **Found by:** a model that used the system by its documents
- **Tests:** `TestARevokedKeyStaysOutAfterTheRevocationsBlockIsGivenUp`, `TestALaterRegistryDropsNoRevocationThatWasKept`, `TestARevokedKeyStaysOutAtAValidatorThatHasLostTheGivenUpRevocation`

**How it showed.** An order gave up the block of a revocation. The revoked key posted into the rollup's namespace at once. Its follower stayed out, so the revocation looked intact, until an unrelated change of the registry let it in.

**Cause.** Posts go by the chain's registry alone. Sessions go by `revoked.bin`, until a registry of any era reaches its number.

**Fix.** A node keeps every revocation that it has seen: a registry whose keys the next one lacks stays as `revoked-HASH.bin`. It refuses those keys' sessions and posts, and as a proposer takes none of their offers. It warns while the registry lacks one. Whether a block is valid still depends on the chain alone, so validators cannot split.

**Why the order does not carry them.** It is drafted on a node that has only the kept blocks, and so may never have seen the revocation, as in the test.

**What is left.** Validators that never saw the revocation, or have lost their state folders, still commit the key's posts until the operator repeats it. Putting it back on the chain without the operator needs a rule of validity for registries of void eras, which is untried.

**Cost.** An order no longer undoes a mistaken revocation. That takes a new key, or removing `revoked*.bin` at every node.
