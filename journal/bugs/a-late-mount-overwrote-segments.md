# A disk that was mounted under a running node had its segments overwritten

- **Bug:** 2410
- **State:** fixed
- **Found by:** a model that tested the store
- **Tests:** `TestNothingChangesInAFolderThatHasTakenAnothersPlace`, `TestANewSegmentReplacesNoFile`

**How it showed.** An archive started before its disk was mounted, and began a new store. After the mount, each segment that it began replaced one of the disk's oldest.

**Cause.** Files are created, replaced and removed by their paths, which then led to another store.

**Fix.** The node holds `data/`, its state folder and each folder of the store open. Before it changes a file of the store, the signing record or the charters by name, it checks that the path still leads through those. If not, it stops, without setting any index aside. It also checks once a second. A new segment never replaces a file that has bytes.

**What failed.** The first version stopped the migration from format 4, which puts a copy in the index's place. The node's own renames are now allowed.

**Cost.** Up to six system calls for each file that is opened for writing, and six descriptors. A mount in the microseconds between the check and a removal or rename still meets that one call. Opening all files relative to the folders would close that gap.
