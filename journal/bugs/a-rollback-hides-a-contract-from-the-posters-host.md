# A rollback hides a contract from the poster's host

- **Bug:** 7680
- **State:** fixed
- **Found by:** the fix of bug 7520
- **Tests:** `TestAPosterWithoutTheScopeGetsNoPointerOnceTheDeclarationIsGivenUp`, `TestARepeatFromBeforeARollbackGetsNoPointerWithoutTheScope`

**How it shows.** A poster's URL lacks the rollup's newest scope, against the guide, and an order returns to before that contract's declaration. With no scope, it gets pointers until the declaration is posted again. With only older scopes, it gets certificates from below the new first height. The rollup skips both. This is what is left of bugs 1010 and 7520.

**Cause.** Only the given-up blocks and the parent chain know of the contract.

**A wrong guess.** It was thought to have no fix, since the host sees the same as where that contract was never deployed. But a refusal is right in both histories, if it names the edit that ends it.

**Fix.** After any order, a store needs a scope or `scope=none`, in every namespace. The era comes from the post's own block, and for a repeat from the orders that the host has. A draft asked for a quorum's word instead, which slowed every store. The first version refused only after the commit, with 400, and the black box objected that a final refusal had saved a blob. A host that has the order now refuses first, and one that learns it from the block says 503.

**Cost.** One edit of the poster's URL after a chain's first rollback. A URL that states a false history, with `none` or only older scopes, is believed.
