# A refused second order stops a new client

- **Bug:** 7500
- **State:** open
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestARefusedSecondOrderDoesNotStopANewProxy`

**How it showed.** A chain had had one rollback. The operator signed a second order at a stale follower, and the validators refused it as too deep. A new proxy that listed that follower neither posted nor archived, even after a restart with three sound nodes. Commands with its checkpoint failed too. This is what remains of [bug 7422](a-client-obeyed-an-order-that-the-chain-refused.md), and `a5ce67a8` has it too.

**Cause.** `obeyOrderOf` obeys and saves a node's signed order if its era is that of the node's block or later. So a block of era 1 counts as proof of order 2. It also obeys before it verifies the block. So with no rollback at all, a liar that has a refused order can do the same with a false era in a certificate.

**Possible fix.** None has been tried. The client could obey only the order of the block's own era, after `verifyOnItsBranch` has passed, and give a later one to `noteOrder`. The `Obey` in `hasSignedOrder` seems to need the same. Blocks that a true later order gives up must still be refused.
