# A token with a small share could never post a payload

- **Bug:** 88
- **State:** fixed
- **Found by:** a tester of the rollups' routes
- **Tests:** `TestAPayloadIsPostedWithATokenWhoseShareIsOneBlob`, `TestAPayloadIsPostedWithASmallShareWhileANodeIsFrozen`

**How it showed.** With a share of one blob, `barge post` failed on bytes that the node's own route took.

**Cause.** The client does not know its token's share, and a batch above the share gets 413.

**Fix.** A batch of pieces that is too large is sent again in halves. A tester who attacked that fix found that a frozen third node hid the refusal behind "pending", so that is halved too.

**Cost.** With such a token each batch is first refused once.
