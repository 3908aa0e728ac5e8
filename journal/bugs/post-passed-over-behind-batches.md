# A post within its share was passed over behind batches

- **Bug:** 46
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestASinglePostFillsTheGapsThatBatchesLeave`

**How it showed.** With no outage and no flood, seven or eight blocks left two slots empty while a single post waited at an origin that had batches of four.

**Cause.** An origin offered only its foremost twelve blobs.

**Fix.** It also offers, and a follower hands over, a later post within a registered share, unless a block's worth of posts that are no larger go before it.

**Cost.** A few more offers where posts differ in size.
