# A returning follower filled a node's memory in an outage

- **Bug:** 11001
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestAGatewayKeepsNothingOfAFollowersEndedSessions`

**How it showed.** While the chain stood still, sixteen followers that said that they were starved and called again and again took a validator from 218 to 1,006 MB in 80 s.

**Cause.** Each slice lists the followers that it was shown to, and the list of starved ones has no bound. It held each ended session, with its claims and its early seals, until the row left, and a row leaves only when the tip moves.

**Fix.** A session that ends leaves those lists. In the two bounded ones an empty entry takes its place, so that the show still counts. Nothing else in the package keeps a member beyond its session.

**Cost.** A disconnect looks at every slice of the rows that are kept.
