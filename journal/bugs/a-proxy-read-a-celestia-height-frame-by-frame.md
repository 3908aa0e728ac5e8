# A proxy read a Celestia height one frame at a time

- **Bug:** 8251
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestADistantStoreGivesACelestiaHeightOfManyFrames`, `TestAheadKeepsTheOrder`

**How it showed.** A block held 1,400 small Submits. At a bucket that takes 50 ms, `blob.GetAll` took over ev-node's timeout of 60 s, also for a namespace with no blob there. Any writer could cause that.

**Cause.** The connectors' loops were written for a node's disk. At a proxy each step is a round trip.

**Fix.** A host says that it is distant. It then reads up to 4 MiB of frames in one call, and up to 64 manifests or blocks at once. That also serves the look back for a payload's pieces and the search for a restored frame.
The proxy charges a read for its blobs' real sizes. The same height now took 1.4 s, and 2.3 s for the other namespace, in one run with both calls at once.

**Cost.** A proxy may read frames that turn out not to be needed: up to 4 MiB, or as many blocks again as it has used. A node reads as before.

**What is left.** A manifest of the oldest format names a block for each piece. Those blocks, 128 at most, are still read in turn, but most share a cached segment.
