# A keeper left its older blocks out of its answers

- **Bug:** 200
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestAKeeperLeavesOutNoBlockThatItHoldsOrStillLooksFor`

**How it showed.** After a jump, a keeper's default list left out blobs that it held or was fetching. Its 410 named an `earliest_height` above blocks that it served, so a client that resumed there skipped them. Events from a skipped block were an empty 200.

**Cause.** These answers took the height of the last jump, or of the last gap, for the start of the window.

**Fix.** Lists, events and 410s all start at the first height from which no block is gone, and a block that is still looked for is not gone. Events from such a block are a 503.

**Cost.** While the search lasts, `/v1/events?from=0` is a 503 if the oldest block is missing. Once blocks are lost for good, the default list begins above the last of them, and those below it are listed only with `from`.
