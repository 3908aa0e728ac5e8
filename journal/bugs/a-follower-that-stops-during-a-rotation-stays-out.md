# A follower that stops during a rotation stays out

- **Bug:** 2509
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAFollowerThatStoppedDuringARotationFindsItsContact`

**How it shows.** A follower is stopped between the announcement of a rotation and its beginning, and all its contacts are in that rotation. When it returns, it reports for good that the node at the address has another key. Stopped before the announcement, it comes back.

**Cause.** It dials the old key, as its charter in force says. `hearForwards` ignores a successor that the pending charter knows.

**Suggested fix, untried.** Take a known successor if it has the same name.
