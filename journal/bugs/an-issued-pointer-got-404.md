# A pointer that had been issued got 404

- **Bug:** 550
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`, and a run of a whole OP Stack chain
- **Tests:** `TestAnIssuedPointerGetsNo404UnderAnotherNamespaceOrChain`, `TestAnIssuedPointerGetsNo404OnAnotherBranch`, `TestARollupComesBackAfterBlocksWereGivenUp`

**How it showed.** A true pointer got 404 at a follower that had missed an order, under a mistyped namespace, at another chain, and after its block was given up. op-node then exits, and again at each start.

**Cause.** A pointer held only a height and a hash, and a node took its own block at that height for the one that was meant.

**Fix.** A pointer names its chain, namespace and block by hash, and only that block can deny it. The old form never gets 404. See [pointers.md](../pointers.md#naming-the-block).

**Cost.** 13 more bytes on the parent chain. A false pointer of the old form now gets 503 for good.

**Checked.** A model-written second reading went through mixed branches at a node and at a proxy, manifests whose pieces were given up, and short pointers, and found no 404 for an issued one. The tests fail without the block's hash, and without the scope.
