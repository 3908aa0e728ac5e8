# After a second order, a proxy without nodes withholds kept batches

- **Bug:** 2709
- **State:** open
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestABatchThatASecondOrderBroughtBackIsServedWithEveryNodeDead`

**How it shows.** One order gave blocks up, and a second returned to them. The proxy served their 15 batches. After a restart with the nodes down, all 15 were "unavailable".

**Cause.** `archivedBlock` tries to prove only the stored block of the latest era, which here is the void one.

**Suggested fix, untried.** Try each stored block. Prefer the certificate's hash only among blocks that are proved, or bug 2618 returns.
