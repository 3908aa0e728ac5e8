# A proxy skipped blocks that its archive node had

- **Bug:** 4200
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFillFindsTheBlocksBetweenAnArchiveNodesAbsences`

**How it showed.** An archive node lacked block 1, and had once been away for longer than the window. The proxy archived none of five older frames that it served.

**Cause.** A fill began only at a node's earliest height or at the gap's start. The blocks in between were never asked for.

**Fix.** A refusal of an expired block names the next one that the node has, as `next_height`. The proxy asks each node about each gap, and fills from there.

**Cost.** A request for each gap and node in a round. It needs an archive node of this release.
