# Under an order, a node stated its range after a rebuild a moment before it served it

- **Bug:** 322
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestARebuildLastsUntilTheLoopHasSeenItEnd`, `TestNoClientIsServedBeforeTheLoopsFirstTurn`

**How it showed.** In 7 of 160 rebuilds on busy cores, a node with `fork.settled_through` gave its height and no `rebuild`, and then 503 for a block in that range.

**Cause.** The status took the rebuild's end from the store. Whether the blocks are on the chosen branch is known one turn of the loop later.

**Fix.** A rebuild lasts until the loop has seen it end. A tester who attacked that saw the same in up to 4 of 150 plain restarts, so the API also waits for the loop's first turn.

**Cost.** Reads begin one turn of the loop later after a start or a rebuild.
