# A near proxy never filled its gap on a fast chain

- **Bug:** 3220
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFillOutrunsTheEdgeOfTheWindow`

**How it showed.** With ten blocks a second of 30 blobs each, 3,180 of 3,210 blobs expired unarchived, over loopback.

**Cause.** The fill began at the edge, and went on through expired blobs. A node takes up to a second to say that one has expired, so the fill passed 17 a second while 300 expired.

**Fix.** An attempt ends at its first expired blob, and the next [begins ahead of the edge](a-far-proxy-never-filled-its-gap.md).

**Cost.** None beyond that of bug 2601.
