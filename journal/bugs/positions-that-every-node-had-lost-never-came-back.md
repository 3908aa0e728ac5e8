# Positions that every node had lost never came back

- **Bug:** 13261
- **State:** fixed
- **Found by:** a model that tested the clients
- **Tests:** `TestASurveyWorksOutPositionsThatWereLastChangedLongAgo`

**How it showed.** Every node lost `positions/`. All reads and appends of records then got 503 for good, although every block was on the disks.

**Cause.** A store replayed 4,096 heights at most, and then left the rest to its peers.

**Fix.** The survey at a start goes on through all the blocks that are held, 4,096 at a time, and stops once a peer's positions have come.

**Limit.** The replay must begin at a file, or where no namespace had a record yet. Once the first records have expired at every node, only a backup has the positions.
