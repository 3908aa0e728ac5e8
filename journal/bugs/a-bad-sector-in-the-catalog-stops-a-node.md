# A bad sector in the catalog stops a node

- **Bug:** 2903
- **State:** fixed
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestACatalogWithABadSectorIsRepaired`

**How it shows.** One sector among the slots of a catalog file is unreadable. The node exits when the scrub gets there, and the sector stays bad. If it is in the newest file, the node does not start.

**Cause.** `repairEntry` writes one slot of 256 bytes. The kernel must first read the rest of that page, so the write fails, and a failed write stops the store.

**Fix.** [A bad sector now reads as zeros](a-bad-sector-under-a-blob-keeps-a-node-down.md), and a write replaces its whole page. The 16 entries of that page count as missing, and are written again from the index.

**Cost.** None beyond that of the common fix.
