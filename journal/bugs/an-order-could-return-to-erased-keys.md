# An order could take the chain back to keys that had been erased

- **Bug:** 921
- **State:** fixed
- **Found by:** reading the rules for charters against their design
- **Tests:** `TestNoOrderReturnsToACharterThatHasExpired`, `TestAnOrderBackToRetiredKeysStopsANodeOnlyWithinTheirWindow`, `TestThatACharterHasExpiredOutlastsTheStore`

**How it showed.** A signed order from an old backup voided every later charter at every node. The chain then needed keys that their owners had erased, and that others might have.

**Cause.** Nothing compared an order with how far the chain had come.

**Fix.** Nodes, signers and clients refuse an order after which an expired charter would govern. The commit that shows the expiry is kept with the charters, since those who give up blocks move the store away first.

**Cost.** One more file in `charters/`.
