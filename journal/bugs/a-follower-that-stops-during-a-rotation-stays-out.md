# A follower that stops during a rotation stays out

- **Bug:** 2509
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAFollowerThatStoppedDuringARotationFindsItsContact`

**How it showed.** A follower is stopped between the announcement of a rotation and its beginning, and all its contacts are in that rotation. When it returns, it reports for good that the node at the address has another key. Stopped before the announcement, it comes back.

**Cause.** It dials the old key, as its charter in force says. `hearForwards` ignores a successor that the pending charter knows.

**Fix.** A known successor is taken if it is of the same [line of keys](a-retired-network-key-outlasts-a-revocation.md). The node also heard of each successor only once, and ignored that while it still counted as live. It now hears at every refusal, and acts on the first after it has ceased to be live.

**Cost.** None is known.
