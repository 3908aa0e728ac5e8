# A rebuilt archive could not place records with equal bytes

- **Bug:** 10504
- **State:** fixed
- **Found by:** a model that tested ordered streams
- **Tests:** `TestEqualRecordsAreFoundAgainWithoutTheIndexAndTheCatalog`

**How it showed.** An archive lost its index and its catalog. Of five equal records in blocks of their own, it served only the last.

**Cause.** A row's root leaves the marks out. Tables were kept by their roots, so the last replaced the others.

**Fix.** A table with marks goes by its row's whole name. One that the store makes itself is named by the row and the height. So each is found with one lookup, however many are equal.

**Not taken.** Trying every table of a root against the header, which takes the product of their numbers for a block with several rows.
