# A signed post is sometimes uploaded once more as an outage ends

- **Bug:** 378
- **State:** open
- **Found by:** a test that failed now and then, and a second reader of its change
- **Tests:** `TestNoPostIsSentAgainToNodesThatAreLiveBeforeTheFirstNewBlock`
- **Known issue:** If the first block after an outage comes just as package `client` retries, it can upload a signed post once more than it needs to. That costs bandwidth, and the post is saved once.

**How it showed.** After [the fix of bug 370](an-outages-last-block-stayed-fresh.md), its test still had one to three uploads too many, in 2 of 516 runs and in 1 of 61. Its nodes are live half a second before the first new block.

**Cause.** Probably that block comes between a signature and its upload, and ends the signature. Nobody has traced it.

**Fix.** None. The test's nodes were made to come back with that block. A second reader found that as strict, but could not confirm that the old test was wrong, so it stays, marked. The client could wait for a block after every 503, which is untried.

**Cost.** None yet.
