# Limits were copied from a charter once

- **Bug:** 8253
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAProxysMemoryFollowsTheCharter`, `TestTheSweepFollowsAShorterRetention`, `TestTheWindowThatAKeeperScrubsApartFollowsTheCharter`

**How it showed.** After a charter had raised blocks to 64 MiB, a running proxy answered 12 of 20 large puts with 429. A restarted one saved them all.

**Cause.** Its three budgets were sized at the start. A search of the node's and the proxy's uses of a charter found two more such copies.
The proxy slept for a third of the old retention before it read the window back, which can be longer than the new one. And a node that keeps old blocks counted the window for its scrub at its start.

**Fix.** Each is derived where it is used. A budget follows the larger of the charter in force and a pending one. It grows at once, and shrinks when that much of it is free. The scrub counts anew for each pass.

**Cost.** A lock for each request that takes memory.
