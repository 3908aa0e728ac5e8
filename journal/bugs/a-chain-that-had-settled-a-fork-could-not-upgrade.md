# A chain of 6dca25a that had settled a fork could not be upgraded

- **Bug:** 2511
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAHomeThatSettledAForkBeforeTheErasStartsWithoutAnOrder`, `TestAForkThatWasSettledBeforeTheErasStaysSettled`

**How it showed.** Every node refused `fork.settled_through` without `fork.chosen_block`. With that block added, the status advised giving up every block since the fork.

**Cause.** That release had the one setting, and no eras. Later ones read it as an order, which overrules all blocks of era 0 above the chosen one.

**Fix.** The setting alone means what it did. It is no order. Evidence and commits of header version 0 up to that height show no fork, and are believed only if they lead to a later commit, once one is known. It excuses no fork in blocks of this release.

**Rejected.** Ignoring the setting. Any member that kept the abandoned branch could then stop the chain.

**Cost.** None.
