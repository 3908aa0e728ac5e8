# A restart refilled the buckets, and a flood passed a backlog over

- **Bug:** 470
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestARestartRefillsNoBucket`

**How it showed.** In seed 94 of the black box, more than three blocks passed over eight posts of a rollup after an outage (Q3). One validator had been restarted in that outage. In three of its blocks it gave a flood in the commons four slots for which the others had no token.

**Cause.** A node that starts went through its last headers for [the outages](a-restart-forgot-the-outages.md) alone, and began with full buckets. So it took the flood's older posts for within their share.

**Fix.** It takes the buckets from those headers too.

**Cost.** None, once [bug 471](a-restart-emptied-a-new-shares-bucket.md) was mended, which it caused. [Bug 472](a-restart-amid-a-long-flood-miscounts-its-tokens.md) is what remains.
