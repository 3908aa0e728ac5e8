# A connected node refuses a deep order, and serves given-up blocks

- **Bug:** 3211
- **State:** fixed
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestANodeThatRefusesADeepOrderStopsServingOnceAQuorumCommitsUnderIt`, `TestALaterCommitUnderARefusedOrderCountsOnlyWithThatOrder`

**How it showed.** The validators went back to backups from before a charter that was over a window old, and took an order. About 50 s later a connected follower still served given-up blocks. Its status did not name the order.

**Cause.** The follower only logs the refused order. It takes the new era's commits for those of retired keys, which must stop nobody.

**Fix.** A commit of the refused order's era is verified by the charters of its own branch. The node then serves no block, as when it lacks an order, and its status names the order. Neither the order nor the commit does that alone.

**Cost.** The present operator's key together with a quorum of expired keys can take a node out of service. The node keeps its blocks and stores nothing of this, so after a restart it serves them until a peer shows it both again, like [any node that is cut off](a-payloads-place-can-be-a-block-that-was-given-up.md).
