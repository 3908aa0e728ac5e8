# A power cut that also took the index set the height back

- **Bug:** 75
- **State:** fixed
- **Found by:** an independent review of the project's history; the documents admitted it
- **Tests:** `TestAPowerCutThatAlsoTakesTheIndexTakesBackNoHeight`

**How it showed.** After a power cut that also destroyed the index, the node came back up to a second of commits lower than it had reported, against the third promise.

**Cause.** A rebuild takes its tip from the catalog, which was synced once a second, after readers had seen the commit.

**Fix.** A commit syncs its entries in the catalog before it shows readers the new bounds.

**Cost.** One more fsync in every commit, on the loop: two in place of one for a live block, three in place of two for a batch from sync. The time was not measured.
