# A frozen node held up every refusal

- **Bug:** 52
- **State:** fixed
- **Found by:** independent reviews of the API and of the project's history
- **Tests:** `TestAFrozenNodeCostsARefusalLessThanThreeSeconds`

**How it showed.** With one node of three frozen, an absent blob took 7 s longer, and an absent payload 41 s.

**Cause.** A refusal waited until every node's attempt had failed, which for a frozen node is its timeout.

**Fix.** A node that gives no status, and moves none of the attempt's bytes, counts as failed. More than half must still agree.

**Cost.** It made [bug 105](a-paused-archive-was-outvoted.md) show for a paused archive too, and not only for one that restarts.
