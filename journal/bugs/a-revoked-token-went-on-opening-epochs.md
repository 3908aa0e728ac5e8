# A revoked token went on opening epochs

- **Bug:** 11002
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestARevokedTokenOpensNoFurtherEpoch`

**How it showed.** Twenty requests for an epoch were waiting when their token was revoked. The node signed 16 more openings for it, and they fenced the successor.

**Cause.** A request that lost the race for an epoch made a new opening, under the permit from its start.

**Fix.** The token is checked before each opening, as it is before each batch of a payload. Those are the only two loops in which a node signs for a request. After a first try the refusal is a 503, since a 401 promises that nothing was committed.

**Cost.** None. An opening that was signed before the revocation can still be committed, like any post.
