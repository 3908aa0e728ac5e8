# A connected node refuses a deep order, and serves given-up blocks

- **Bug:** 3211
- **State:** open
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestANodeThatRefusesADeepOrderStopsServingOnceAQuorumCommitsUnderIt`

**How it shows.** The validators went back to backups from before a charter that was over a window old, and took an order. About 50 s later a connected follower still served given-up blocks. Its status did not name the order.

**Cause.** The follower only logs the refused order. It takes the new era's commits for those of retired keys, which must stop nobody.

**Suggested fix, untried.** Stop reads by height once the present operator's signature and a quorum's commit agree on the era. Name the refused order in the status.
