# A run without the key let drafts of any age be signed

- **Bug:** 4901
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestARunWithoutTheKeyLetsNoOldDraftBeSigned`

**How it showed.** Drafts that had been merged once without the key were signed in spite of `--max-age`. The order spread, and a blob that had been confirmed since got 503.

**Cause.** A repeated order was exempt from the limit, and the fix of [4402](signing-the-order-in-force-was-a-second-rollback.md) began to note unsigned orders too.

**Fix.** The age counts when an order is first signed. The note then takes the signature, so that a repeat is exempt as before.

**Cost.** Signing an old order that is in force takes `--in-force` or `--max-age`.
