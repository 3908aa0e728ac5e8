# Evidence of a fork under a void charter crashed the node

- **Bug:** 4010
- **State:** fixed
- **Found by:** a model that read the code of orders
- **Tests:** `TestEvidenceIsKeptOfABlockWhoseCharterDoesNotCount`

**How it showed.** Only in that test. A node stopped for a fork, with a block whose charter does not count, as after an order. It panicked before it had written the evidence.

**Cause.** `client.NewBlock` looked the proposer up in the charter that counts at that height, which may have fewer validators, or others.

**Fix.** Evidence describes each block by the charters that it names. If `NewBlock` has no such validator, it leaves the name empty.

**Cost.** None.
