# A restart refilled the buckets, and a flood passed a backlog over

- **Bug:** 470
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestARestartRefillsNoBucket`

**How it showed.** In seed 94 of the black box, more than three blocks passed over eight posts of a rollup after an outage (Q3). One validator had been restarted in that outage. In three of its blocks it gave a flood in the commons four slots for which the others had no token.

**Cause.** A node that starts went through its last headers for [the outages](a-restart-forgot-the-outages.md) alone, and began with full buckets. So it took the flood's older posts for within their share.

**Fix.** It takes the buckets from those headers too.

**Cost.** It counts all of them by the registry that is now in force. A namespace whose share has just been lowered may so have fewer tokens there than elsewhere, but its ledger is full.
