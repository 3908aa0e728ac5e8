# A rollup's backlog lacked tokens

- **Bug:** 45
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block, and a check of the promises
- **Tests:** `TestNoPostOfABacklogIsPassedOver`, `TestABacklogGetsRoomWithTheTokensFromAnOutageHoweverItComesAndAFloodDoesNot`

**How it showed.** A lawful rollup was passed over by up to 46 blocks, or got 429, after several outages, behind other rollups' bursts, amid a spread flood that had an old outage's tokens, or with a short retention.

**Cause.** Tokens for a backlog came from the chain's new credit, which is capped, which only an outage earns, and which never ended.

**Fix.** Each share has a ledger that comes from the committed blocks alone (`order/ledger.go`). It keeps a token for five minutes, or until the chain has shown that nobody was waiting. Ledgers take turns in proportion to their shares, and room follows them. Outages in a row that added up to over five minutes still got 429, which was [bug 129](two-outages-made-a-rollup-a-flood.md).

**Cost.** A registered writer could have up to five minutes of its share in a node's pool at once, which was [bug 128](ledger-filled-a-node-with-bytes.md). Its burst goes before slots that the commons would have had beyond its share.
