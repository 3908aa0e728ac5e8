# Many blobs that no catalog describes keep a node down

- **Bug:** 5025
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAStoreStartsHoweverManyBlobsNoCatalogDescribes`, `TestBlobsThatNoCatalogDescribesAreSetAside`, `TestShelvesThatNoCatalogDescribesAreLeftAlone`

**How it shows.** A node that has lost its index and catalog refuses to start if over 192 MiB of blobs are unaccounted for, until its operator moves them away. So does a validator that keeps blobs for longer and has lost only its index, if a long stall with large blocks has staged that much.

**Cause.** `Store.claim` cannot tell committed blobs from staged ones, and stops so as to delete neither.

**Fix.** The node deletes neither, and goes on. The newest segments, which may have the blobs of a locked block, stay and are copied to `unclaimed/`. The older ones may be terabytes, so they are moved to `blobs/unclaimed/`, on the same volume. A keeper [serves them again](an-archive-deleted-blobs-that-no-catalog-described.md) after its jump.

**Cost.** The node fetches its window again while the old segments still take their room, until the operator removes them. An operator who has the catalog elsewhere must put it back before the start, or else move the segments back too.
