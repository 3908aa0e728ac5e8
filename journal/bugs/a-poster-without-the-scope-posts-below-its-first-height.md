# A poster without the scope posts below its first height

- **Bug:** 7520
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAPosterWithoutTheScopeGetsNoCertificateAfterARollback`, `TestAPosterWithoutTheScopeGetsNoRepeatFromBeforeTheCharter`

**How it showed.** An order returns to below a contract's first height. A poster whose URL lacks the scope got certificates, and its rollup skipped them all until the chain was that high again. A repeated store could likewise get a block from before the charter at which a contract began.

**Cause.** A store took the first height from its URL alone, and zero for one that it was not told.

**Fix.** In a declared namespace, a store without a scope gets a certificate only if no contract can have a first height above it. Before any order, a contract begins where a charter does, so the block must be of the charter in force. After an order the host cannot know, and refuses until the URL has the scope.

| Rejected | Why |
|---|---|
| A declaration that names the height | The same rollback gives it up, and a host finds blobs only by their hash |
| Refusing on every chain | One post by a stranger would stop any poster in an unregistered namespace |
| Verifiers that take later eras at any height | The scope has no room for an era, and deployed contracts would stay as they are |

**Cost.** Such a store asks a quorum how far the chain is, so back to back each takes 1.0 s in place of 0.25. After any order, it stops until its URL is changed. A rollup without a contract, whose namespace a stranger has declared, adds `?scope=none`. A batch that it repeats across a change of charter meets [bug 7681](a-batch-from-before-a-move-cannot-be-stored-again.md).
[Bug 7680](a-rollback-hides-a-contract-from-the-posters-host.md) remains.
