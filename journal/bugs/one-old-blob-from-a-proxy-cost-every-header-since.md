# One old blob from a proxy cost every header since

- **Bug:** 12109
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAnOldBlockOfAnArchiveIsProvedByItsOwnSegment`

**How it showed.** On a chain of 1,200 blocks, a Go reader that began at height 100 of a proxy's archive read eight pages of headers. By calculation a default chain's youngest expired block would take 650 MB.

**Cause.** The archive has one certificate for 32 heights. The client looked for one at doubling distances, which soon all have the same remainder, and so missed until the tip.

**Fix.** After the next block it looks at the last of each 32 heights.
