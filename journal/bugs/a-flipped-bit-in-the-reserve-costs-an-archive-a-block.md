# A flipped bit in the reserve costs an archive a block

- **Bug:** 3206
- **State:** open
- **Found by:** a model that followed up leads
- **Tests:** `TestAFlippedBitInTheReserveCostsAnArchiveNoBlock`

**How it shows.** An archive waits before a block that is rotten everywhere, and keeps the later ones in its reserve. A bit flips there. The archive is then down while its peers prune. That block is gone, though they served it after the flip.

**Cause.** The reserve has one copy, and nothing checks it while the node runs.

**Suggested fix, untried.** Write the reserve twice, which the test assumes. Or scrub it and fetch again, which needs a test with peers.
