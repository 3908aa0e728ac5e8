# A rollback hides a contract from the poster's host

- **Bug:** 7680
- **State:** open
- **Found by:** the fix of bug 7520
- **Tests:** `TestAPosterWithoutTheScopeGetsNoPointerOnceTheDeclarationIsGivenUp`

**How it shows.** A poster's URL lacks the rollup's newest scope, against the guide, and an order returns to before that contract's declaration. With no scope, it gets pointers until the declaration is posted again. With only older scopes, it gets certificates from below the new first height. The rollup skips both. This is what is left of bugs 1010 and 7520.

**Cause.** Only the given-up blocks and the parent chain know of the contract.

**Why it has no fix.** A host with restored blocks has the same chain, order and request as where that contract was never deployed. There the store must succeed, or every rollback would stop every rollup that follows the guide. Readers must skip what the contract calls invalid, or lose disputes.
