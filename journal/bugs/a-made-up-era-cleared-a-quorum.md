# An era that the signers had made up cleared them of signing twice

- **Bug:** 222
- **State:** fixed
- **Found by:** a tester who attacked the eras
- **Tests:** `TestAnEraClearsNoSignerOfAFork`, `TestAFollowerHeedsOnlyTheEraOfItsOrderOrOfItsOwnBlocks`

**How it showed.** Copies of three validators forked under an order that the operator never gave. `barge evidence` said that nobody had signed twice, and named nobody. By reading, one proposer could also have followers take streams of two eras for one round, which are no evidence.

**Cause.** The operator does not sign an order, so an era is only its signers' claim.

**Fix.** `barge evidence` always names those who signed both branches, and says which order would excuse them. A follower heeds one era only, as a validator does, and learns another only from a commit.

**Cost.** A follower that lacks the order fetches the first block of the era by sync.
