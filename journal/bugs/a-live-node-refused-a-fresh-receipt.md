# A live node with a slow disk refused fresh receipts

- **Bug:** 510
- **State:** fixed
- **Found by:** a stress test
- **Tests:** `TestALiveNodeWaitsForAReceiptHoweverManyHeightsItLags`

**How it showed.** With the eager pace, 60 blobs a block and 30 ms added to each fsync of one validator, it answered 127 to 302 of 600 reads by height with 503 at once, while `/readyz` passed.

**Cause.** A height counted as about to arrive only within 16 of the tip. That chain makes 16 in under a second, and a node stays live for 4.5 s without news.

**Fix.** A node refuses a farther height early only once a quorum has confirmed that it is current. Until then it waits, as for a near one. A larger constant would have needed the pace, `max_blobs` and the credit of an outage.

**Cost.** The 503 for a height that does not exist yet takes an inquiry, as a 404 does.

**Checked.** A model-written second reading found no wait without a bound. The test fails without the fix.
