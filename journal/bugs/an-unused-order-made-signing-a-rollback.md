# After an unused order, signing the one in force was a second rollback

- **Bug:** 4900
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAnUnusedOrderGivesNoEarlierOneANewEra`, `TestTheOrderThatIsSignedLastWins`

**How it showed.** Two drafts were merged without the key, and no node got the result. One draft went to every node. Signing it later gave it a new era, and confirmed blobs got 503.

**Cause.** After the fix of [4402](signing-the-order-in-force-was-a-second-rollback.md), a draft still had to beat the last noted order. A note does not tell whether any node got that order.

**Fix.** A single draft never gets a new era. If an order for another block was noted since, the command refuses, and says how to replace that order and how to sign the one in force. The note keeps earlier orders too, so a merge that repeats one of them is also refused.

**Rejected.** A new era if the noted order is signed. That one may be unused too.

**Cost.** The correction of [2505](a-corrected-order-lost-to-the-one-it-corrected.md) takes a new draft, or the wrong order's file as another `--draft`.
