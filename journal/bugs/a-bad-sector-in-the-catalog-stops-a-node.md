# A bad sector in the catalog stops a node

- **Bug:** 2903
- **State:** open
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestACatalogWithABadSectorIsRepaired`

**How it shows.** One sector among the slots of a catalog file is unreadable. The node exits when the scrub gets there, and the sector stays bad. If it is in the newest file, the node does not start.

**Cause.** `repairEntry` writes one slot of 256 bytes. The kernel must first read the rest of that page, so the write fails, and a failed write stops the store.

**Suggested fix, untried.** Write the whole file anew from the index, and rename it.
