# A lying proposer can split a writer's batch, or change its order

- **Bug:** 159
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestNoProposerCanSplitAWritersBatch`
- **Known issue:** A lying proposer can commit a part of a batch, or its blobs in another order, even in a registered namespace. Each blob's receipt is true, so a client sees it there.

**How it showed.** By reading. P3 says that only a separate post can split a batch, and in a registered namespace no validator can make one. The test shows that the check of a seal's signed posts accepts both headers.

**Cause.** Validators check that each blob has a signature, and not that each signature has all of its blobs.

**Fix.** None yet, and none has been tried. They could refuse a header that lacks a new blob of a writer's post in its seal. An honest proposer must then first be shown never to seal one, also after a restart and where posts share a blob, or it loses its round.
In the commons no fix is possible: a validator may post any blob there as its own, and the batch then gets that receipt (P2).

**Cost.** None.
