# A block whose certificate every node has lost gets 503, and stops nodes that are behind it

- **Bug:** 232
- **State:** open
- **Found by:** a review of the documented limits
- **Tests:** `TestABlockWhoseCertificateIsLostEverywhereStopsNoNode`
- **Known issue:** If every node that has a block loses both its index and that block's entry in the catalog, `GET /v1/blocks/{h}` says 503 there for good, and `GetAt`, `Receipt` and `Follow` fail. Its blobs are still served. A node that is behind that block stands still until the block expires.

**How it showed.** [storage.md](../../docs/storage.md#rebuilding-the-index) admitted it. In the test a follower stays at block 4, although four peers have the header and blobs of block 5, and a certified block 6.

**Cause.** A block travels, is committed and is served only with its own certificate. No later header carries that, and nobody may sign it again.

**Fix.** None yet, and no code has been tried. The headers up to the next certified block prove the block too. But `chain.Certified`, which sync, the store, the fork guard, the API, the client and the explorer all take, would need a second form of proof,
and a block's JSON would no longer always have the signatures that it is promised to have. A third copy of each certificate would only make the loss rarer.

**Cost.** None.
