# Nodes serve a batch that the contract calls invalid

- **Bug:** 2711
- **State:** open
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestTheContractAndANodeAgreeOnABatchThatASecondOrderBroughtBack`

**How it shows.** An order gave blocks up, and the contracts were deployed in its era. A second order brought the blocks back. For a batch in one of them the node returned the bytes, and `validateCertificate` returned false. Honest validators would lose that dispute.

**Cause.** The verifier refuses every era below its first. The scope does not name that era, so nodes check only the height.

**Suggested fix, untried.** Bind the first era in the scope, or deploy a new verifier after such an order. Refusing the second order is unsafe, because it would block a needed correction.
