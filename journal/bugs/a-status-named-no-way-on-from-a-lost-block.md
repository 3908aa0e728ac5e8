# A status named no way on from a block that no node has

- **Bug:** 13360
- **State:** fixed
- **Found by:** `TestSeedsOfDisasters`, on seed 13350265
- **Tests:** `TestSeedsOfDisasters`

**How it showed.** A lagging follower had the certificates of two blocks whose only holders were then restored. Every node said "no peer has delivered what follows block 4", and nothing more, for good.

**Cause.** Only a stalled validator pointed to an order, and these counted as syncing.

**Fix.** That reason names the page on disaster recovery.
