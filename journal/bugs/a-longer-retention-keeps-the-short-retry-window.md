# A longer retention keeps the short retry window

- **Bug:** 2806
- **State:** open
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestALongerRetentionLengthensTheRetryWindow`

**How it shows.** A chain begins with a retention of 20 s, and a charter raises it to 18 days. A blob that is posted again after 25 s gets a second slot and another pointer. A rollup that reads by height sees it twice.

**Cause.** `RetryWindow` goes by the retention of the genesis, though the documents speak of the retention.

**Suggested fix, untried.** Let the window follow the charter. It decides which blocks are valid, so that is safe only from a new version of the protocol on.
