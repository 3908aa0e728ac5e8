# After a second order, a proxy without nodes withholds kept batches

- **Bug:** 2709
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestABatchThatASecondOrderBroughtBackIsServedWithEveryNodeDead`

**How it showed.** One order gave blocks up, and a second returned to them. The proxy served their 15 batches. After a restart with the nodes down, all 15 were "unavailable".

**Cause.** `archivedBlock` tries to prove only the stored block of the latest era, which here is the void one.

**Fix.** `archivedBlock` takes whichever stored block is proved to be on the chain.

**Cost.** None.
