# A rollback undoes a revocation

- **Bug:** 3110
- **State:** fixed
- **Found by:** a model that used the system by its documents
- **Tests:** `TestARevokedKeyStaysOutAfterTheRevocationsBlockIsGivenUp`, `TestALaterRegistryDropsNoRevocationThatWasKept`, `TestARevokedKeyStaysOutAtAValidatorThatHasLostTheGivenUpRevocation`, `TestOnlyTheOperatorsRevocationsOfAnEarlierEraAreTakenAndPassedOn`, `TestAReplacedOperatorsRevocationNeedsAnHonestValidatorsWord`, `TestAPeerThatHasLearnedTheChartersIsShownTheRevocationsOnceMore`, `TestAPostWhoseKeysRevocationWasGivenUpGetsNoPrevoteWithoutAPolka`

**How it showed.** An order gave up the block of a revocation. The revoked key posted into the rollup's namespace at once. Its follower stayed out, so the revocation looked intact, until an unrelated change of the registry let it in.

**Cause.** Posts go by the chain's registry alone. Sessions go by `revoked.bin`, until a registry of any era reaches its number.

**Fix.** A node keeps every revocation that it has seen: a registry whose keys the next one lacks stays as `revoked-HASH.bin`. It refuses those keys' sessions and posts, and as a proposer takes none of their offers. It warns while the registry lacks one. Whether a block is valid still depends on the chain alone, so validators cannot split.

That left out validators that never saw the revocation, or had lost their state folders.

**Second fix.** Such a registry travels with the order. A node shows it to each peer for as long as the chain's registry lacks one of its keys, and the peer keeps it and passes it on. So one node that has seen the revocation is enough.
A peer takes it only if an order has ended its era, and the present operator has signed it. A replaced operator's key may be in other hands, so its signature also needs the word of a third of the validators' power.
A Byzantine proposer could still have put the key's post into a block, so a validator gives such a fresh header no prevote. It takes a polka or a commit as ever, and so cannot split from the others.

**Why it is not inside the order.** That is drafted on a node that has only the kept blocks, and so may never have seen the revocation, as in the test. **Nor on the chain:** clients check that the operator has signed the whole registry, so validators cannot add to one.

**Cost.** An order no longer undoes a mistaken revocation. That takes a new key, or removing `revoked*.bin` while all nodes are stopped.
A revocation that the operator signed before an order counts although no block had it, if a node passes it on. A node that has missed the change of operator takes the old key's revocations, as it takes that key's orders.
Nodes of 1.0.0 are not sent the new message, and lose the turns in which they propose such a post. If every node that saw a revocation has lost its whole home, the operator must repeat it.
