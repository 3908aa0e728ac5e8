# The benchmark called a true receipt false

- **Bug:** 861
- **State:** fixed
- **Found by:** a saturated run with 24,576 posts at once, on a busy machine
- **Tests:** `TestAReceiptIsNotCalledFalseBecauseItsBlockWasMissed`

**How it showed.** The run failed with "block 2 does not bear out the receipt", for two of its first posts.

**Cause.** The driver began its streams of blocks and its posts together, and compared a receipt whose block no stream had brought with an empty block.
The test gives the same failure with honest nodes. The run's own homes were gone, so its block 2 could not be looked at.

**Fix.** One stream begins at the height that was next before any post. A block that is missing all the same is fetched. If no node has it, the run fails and says that.
