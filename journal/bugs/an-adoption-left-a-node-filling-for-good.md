# An adoption of empty blocks left a node filling for good

- **Bug:** 12702
- **State:** fixed
- **Found by:** a model that tested the fix of bug 10101
- **Tests:** `TestAnAdoptionOfTheLastOwedBlockEndsTheDebt`

**How it showed.** A filling node lost its index. After the rebuild it stayed `filling` with no block left, also after a restart, in about one try of four.

**Cause.** An adoption takes the empty blocks between those that it has placed. That one write did not settle the debt, which then named a block that was held.

**Fix.** Every write after which a skipped block is held goes through `Ledger.ApplyHeld`.
