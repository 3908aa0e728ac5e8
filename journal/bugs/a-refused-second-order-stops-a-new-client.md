# A refused second order stops a new client

- **Bug:** 7500
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestARefusedSecondOrderDoesNotStopANewProxy`, `TestAFalseCertificateDoesNotBearARefusedOrderOut`, `TestANewClientReadsABlockOfAnEraWhoseOrderNoNodeShows`

**How it showed.** A chain had had one rollback. The operator signed a second order at a stale follower, and the validators refused it as too deep. A new proxy that listed that follower neither posted nor archived, even after a restart with three sound nodes. Commands with its checkpoint failed too. This is what remains of [bug 7422](a-client-obeyed-an-order-that-the-chain-refused.md), and `a5ce67a8` has it too.

**Cause.** `obeyOrderOf` obeyed and saved a node's signed order if its era was that of the node's block or later. So a block of era 1 counted as proof of order 2. It also obeyed before it verified the block. So with no rollback at all, a liar that had a refused order could do the same with a false era in a certificate.

**Fix.** The client obeys an order only with a verified block of that very era. That is the block at hand, or else the node's last, so that an old block can still be read if its own era's order is unsigned or lost. A later order only puts blocks in doubt.

**Cost.** While the last order has no block yet, a new client cannot read a block of an earlier era whose signed order none of its nodes shows. Only stale reads work then anyway.
