# `barge recover` hid the signer's refusal

- **Bug:** 6701
- **State:** fixed
- **Found by:** a model that tested upgrades and signers
- **Tests:** `TestRecoverAtTheNodeAlonePassesOnItsSignersAdvice`, `TestRecoverCallsNoRecordIntactThatItCannotReach`

**How it showed.** The operator ran `barge recover` on a node's home, and not first on its signer's. It failed, and pointed to giving up blocks. The signer's advice was only in the log.

**Cause.** A refusal ends the session, and the next one clears the reason from the status, long before the command's report reads it.

**Fix.** The link keeps the last refusal, and a failed recovery reports that alone. Likewise, a node whose signer is away says so, where it called the record intact and pointed to giving up blocks.

**Cost.** None. The node words the report, so one of 1.0.0 still gives the old one.
