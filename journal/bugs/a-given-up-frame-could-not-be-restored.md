# A rollup had no way back after blocks were given up

- **Bug:** 551
- **State:** fixed
- **Found by:** a run of a whole OP Stack chain
- **Tests:** `TestAFrameThatIsPostedAgainServesThePointerOfItsGivenUpBlock`, `TestNoOtherPayloadServesThePointerOfAGivenUpOne`, `TestARollupComesBackAfterBlocksWereGivenUp`

**How it showed.** The runbook said to post again. The frame got height 75, the parent chain said 58 for good, and no op-node could pass that pointer.

**Cause.** A pointer meant only the block at its height.

**Fix.** After an order, a pointer whose block is not on the chain is served from a later copy in its namespace. See [pointers.md](../pointers.md#the-way-back), which has a run with a whole OP chain.

**Cost.** 32 more bytes in a payload's pointer. A restored payload is read twice for each get. A pointer of the old form cannot be restored.

**Checked.** A model-written second reading tried to have a repost serve other bytes, which takes a second preimage of SHA-256. The test fails without the check of the mask.
