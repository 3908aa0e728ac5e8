# A node with given-up headers is banned

- **Bug:** 6204
- **State:** fixed
- **Found by:** the simulator, at seed 1489 of the restores
- **Tests:** `TestSeedsThatRestoreAnyHomes`, `TestAPeerWithGivenUpHeadersIsPassedOverAndNotBanned`

**How it shows.** A node is restored with blocks that an order has since given up, below the block that a later order keeps. Before it has found that out, it serves their headers to a peer that is catching up. That peer bans it, although it is honest.

**Cause.** A header that does not lead to the kept block is taken for a forgery.

**Fix.** On a chain that has given blocks up, such a peer is only passed over for headers, for the ten seconds that a ban lasts.
Serving no header until the order is known to keep it was not built: the restored node may not know of the order, and nodes that rebuild need each other's headers.

**Cost.** After an order, a peer that forges headers keeps its session. It gets no more tries than before.
