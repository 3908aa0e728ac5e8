# A node that replaced its base never finished filling

- **Bug:** 10103
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestBlocksThatWereOnTheirWayAtASecondBaseAreFetchedAgain`

**How it showed.** In 2 of 15 joins that began at a stale peer, the node stayed `filling` with no block left to fetch.

**Cause.** The gaps were listed anew without the blocks that waited for the writer. Those had lost their places, so the store dropped them, and the writer took that for success.

**Fix.** After each write the writer asks the store which blocks it holds, and the others go back among the gaps.
