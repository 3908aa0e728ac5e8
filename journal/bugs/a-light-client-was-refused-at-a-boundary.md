# A light client got 429 at a charter's boundary

- **Bug:** 3201
- **State:** fixed
- **Found by:** a failure of the tests, which a model then traced and repeated
- **Tests:** `TestALightAccountIsNotRefusedForTheFewBlocksAfterABoundary`, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts`

**How it showed.** A validator that was 1.7 s late as all were replaced said that its queue was full, with three posts waiting. The same pause 30 blocks later cost nothing. That failed the second test now and then.

**Cause.** The new replica had a new pool. The blocks that it caught up on passed its posts over, so it rationed the account, and by its pace in those few blocks alone: one post, where it had been five to eight.

**Fix.** The pool inherits its rations. A node that changes its key at the boundary keeps its account's history. [Bug 2807](every-node-was-unready-at-a-boundary.md) lists all that crosses.

**Rejected.** Not counting blocks that a node fetches late would let a flood in at any node that overload has left behind.

**Cost.** A flood that was rationed stays so across the boundary.
