# A store that had its blobs on shelves started as empty

- **Bug:** 204
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks, by reading
- **Tests:** `TestShelvesThatNoCatalogDescribesAreLeftAlone`

**How it showed.** A keeper that had filled in its older blocks lost both its index and its catalog. It opened as an empty store, and did not say that blobs lay there undescribed.

**Cause.** The check for blobs that no catalog file describes counted segments, and not shelves.

**Fix.** The same check, with the same allowance, is made for the shelves above the catalog's last entry.

**Cost.** Such a node does not start until its operator has put the catalog back or moved the shelves away.
