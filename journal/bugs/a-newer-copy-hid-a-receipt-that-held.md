# A newer copy hid a receipt that still held

- **Bug:** 1200
- **State:** fixed
- **Found by:** the black box, in seed 4035
- **Tests:** `TestASyncingNodeServesABlobWhileAnOlderReceiptForItHolds`

**How it showed.** A wiped node that was syncing said 503 to a read by hash. It held a copy whose receipt wrong clocks had dated 35 minutes ahead, so W4 wanted it served.

**Cause.** A read by hash finds the newest copy, and a node that is not live doubted any copy that was past its own date. But blocks expire in order, so none can go while an earlier receipt holds. The same happened after a charter had lowered the retention.
The run's record was not kept. The test gives the same answer from what the journal says of it.

**Fix.** The node doubts a block only once every receipt through its height has run out. The header's `pause` gives the latest date of those, and each earlier charter's last header gives its own.

**Cost.** A header for each charter, in a read that is past its date at a node that is not live.
