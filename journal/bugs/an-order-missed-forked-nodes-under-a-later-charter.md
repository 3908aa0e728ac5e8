# An order missed forked nodes under a later charter

- **Bug:** 7880
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAnOrderReachesForkedNodesUnderALaterCharter`, `TestANodeThatMissedAForkIsShownItUnderALaterCharter`

**How it showed.** On a chain that had changed its charter, the operator settled a fork by the manual, and gave the order to one node. The others exited at every start, and the chain stayed halted. Nor did their restarts tell a returning node of the fork, so it went on serving its branch. The finder reported that as 7881.

**Cause.** A node that has stopped for a fork only shows its evidence, and did not say which charters it knows. A peer under a later charter than the first sends such a node nothing but charters, and drops its evidence.

**Fix.** It first states its newest charter, and is then heeded and sent the order. The finder's script passes with a charter before the split, on either branch, and on both.

**Cost.** None.

**Limit.** By reading, a stopped node learns no charter. If its peers are under one that it lacks, it needs a copy of the order, as the manual now says. So does a node of 1.0.0.
