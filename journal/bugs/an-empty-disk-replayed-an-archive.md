# An empty disk fetched the whole history from an archive

- **Bug:** 68
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore`, `TestTheWaitForSuchAPeerDoesNotBeginAgainWithBlocksThatHaveExpired`

**How it showed.** A validator with a new disk and an archive among its contacts downloaded all of that archive, deleted it again, and voted only then.

**Cause.** The jump was put off for as long as any peer delivered old blocks, and a node that asked only the archive never learnt of an edge.

**Fix.** A request names the asker's window. A peer that keeps more calls older blocks pruned, and offers the asker's own edge. Progress no longer puts a jump off.

**Cost.** A new field in `SyncRequest`. A search of the headers for each such reply.
