# A start before the store was moved used up the order to disown

- **Bug:** 114
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestAStartBeforeTheStoreIsMovedDoesNotUseTheOrderUp`

**How it showed.** Two validators of the abandoned branch ran for a moment with `fork.settled_through` before their stores were moved. The chosen, shorter branch then never went on.

**Cause.** The order acted once for each value, and at that start their records were not beyond their own chains.

**Fix.** A record that is beyond the node's chain, and at most one above the settled height, is dropped at every start.

**Cost.** A validator that loses only its store below that height loses its record too, and is then like one with an empty disk.
