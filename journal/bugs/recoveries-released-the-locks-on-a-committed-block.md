# Recoveries released the locks on a committed block

- **Bug:** 6200
- **State:** fixed
- **Found by:** a model that went through the fault model's exceptions
- **Tests:** `TestNoRecoveryReleasesTheLockOnABlockThatAMarkShowsCommitted`

**How it showed.** Every validator's `data/` went back by one block, which had a blob. Each was still locked on that block, lacked the blob, and asked for `barge recover`. After that they committed another block at that height.

**Cause.** A signing record does not say whether its last lock was decided, and a proved start did not look at the mark.

**Fix.** While the mark shows a commit that nobody supplies, no recovery strips or releases a lock. The status names the block.

**Cost.** To give that block up takes an order.
