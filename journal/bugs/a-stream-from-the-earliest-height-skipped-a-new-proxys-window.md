# A stream from the earliest height skipped a new proxy's window

- **Bug:** 10412
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAStreamFromTheEarliestHeightHasTheWindowThatANewProxyLacks`

**How it showed.** At a proxy that had yet to fill its window, `from_height=0` left out all 20 blobs that its nodes gave for the same URL.

**Cause.** Any gap from height 1 was taken for the time before the rollup.

**Fix.** The earliest height is the median of the nodes' edges, or [the archive's start](at-a-new-proxy-a-stream-from-the-earliest-height-never-began.md) if that is lower. Heights in a gap are read from the nodes.

**Cost.** Unless the archive begins at height 1, such a stream first asks each node for its status.
