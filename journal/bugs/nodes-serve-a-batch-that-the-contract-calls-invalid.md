# Nodes serve a batch that the contract calls invalid

- **Bug:** 2711
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestTheContractAndANodeAgreeOnABatchThatASecondOrderBroughtBack`, `TestAnEarlierEraThanTheVerifiersFirstCountsOnlyWhileAnOrderReturnsToIt`

**How it showed.** An order gave blocks up, and the contracts were deployed in its era. A second order brought the blocks back. For a batch in one of them the node returned the bytes, and `validateCertificate` returned false. Honest validators would lose that dispute.

**Cause.** The verifier refuses every era below its first. The scope does not name that era, so nodes check only the height.

**Fix.** In the contract. An earlier era than the first counts as given up only while the orders lead back through the first. An order that skips it makes the earlier era count, and the verifier then also takes the earlier orders that it names.
Binding the era in the scope was rejected: it changes every rollup's URL, and has nodes skip a batch that the chain holds.

**Cost.** A verifier that is deployed keeps the old rule. One whose own first charter is voided by the second order can follow the chain no further, and must be replaced, as before.
