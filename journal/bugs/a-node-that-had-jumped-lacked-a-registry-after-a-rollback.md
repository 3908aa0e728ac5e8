# A node that had jumped lacked its tip's registry after a rollback

- **Bug:** 7340
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANodeThatHasJumpedCanReturnToAnyBlockOfItsWindow`

**How it showed.** A keeper that had jumped, and was then rewound, lacked the registry of its new tip. Any node can, and a validator casts no vote without it.
If every node that once had that registry has been replaced since, the chain halts. The cause was reproduced in a test of the registries and the store, and not on real nodes.

**Cause.** A node asked only for the registries of its current height, and a peer gave only those of its own. So one that was in force at the start of the window, and had since been replaced, reached no node that had jumped over its block.

**Fix.** A node finds in its headers every registry that some block of its window needs. It fetches those that it lacks once it has the current ones, and gives any of them to a peer.

**Cost.** A start reads some twenty headers for each registry of the window. Peers of earlier releases give no replaced registry, and are asked once a minute until it has left the window.
A rollback that comes before any peer has answered still needs another holder.
