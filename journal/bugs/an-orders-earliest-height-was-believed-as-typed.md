# An order's earliest height was believed as typed

- **Bug:** 522
- **State:** fixed
- **Found by:** a review of the known issues
- **Tests:** `TestAnEmptyNodeJumpsByASignedOrder`, `TestOnlyALaterOrderOfTheOperatorIsTaken`, `TestAnOrdersSignatureCoversEachOfItsBytesAndItsChain`

**How it showed.** By reading. With too high a `fork.earliest_height`, a lying peer could make a node skip blocks that had not expired.

**Cause.** The operator copied that number from a status into each node's settings.

**Fix.** `barge order` reads it from the stores whose blocks it keeps, and the signature covers it.

**Cost.** None. The setting is still read, for chains that have such an order.

**Checked.** A model-written second reading found no way to change the height under the signature. The test fails if the signature leaves it out.
