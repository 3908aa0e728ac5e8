# An outage while a charter was pending had retired keys erased early

- **Bug:** 920
- **State:** fixed
- **Found by:** reading the rules for charters against their design
- **Tests:** `TestACharterExpiresNoSoonerThanItsLastBlock`

**How it showed.** With an hour between blocks while its successor was pending, a charter counted as expired one block after its end. Its keys were erased, and a rival of its blocks stopped no node.

**Cause.** The window was counted in elapsed time from the announcement, with two intervals for each pending height. One outage adds up to an hour of that.

**Fix.** It is counted in uptime, of which a block adds two intervals at most, by the same rule that expires blocks.

**Cost.** Keys stay a hundredth of the window longer.
