# An order missed forked nodes under a later charter

- **Bug:** 7880
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAnOrderReachesForkedNodesUnderALaterCharter`

**How it showed.** On a chain that had changed its charter, the operator settled a fork by the manual, and gave the order to one node. The others exited at every start, and the chain stayed halted.

**Cause.** A node that has stopped for a fork only shows its evidence, and did not say which charters it knows. A peer under a later charter than the first sends such a node nothing but charters.

**Fix.** It states its newest charter too, and is then sent the order. The finder's script passes with a charter before the split, on either branch, and on both.

**Cost.** None.

**Limit.** By reading, a stopped node learns no charter. If its peers are under one that it lacks, it needs a copy of the order, as the manual now says.
