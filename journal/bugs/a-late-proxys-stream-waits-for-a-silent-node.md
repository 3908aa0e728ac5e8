# A late proxy's stream waits for a silent node

- **Bug:** 12902
- **State:** fixed
- **Found by:** a model that tested the fix of 10601
- **Tests:** `TestALateProxyStreamsFromItsFirstHeightWhileItsNodesAreDown`, `TestALateProxyStreamsFromItsFirstHeightWhileOneNodeIsSilent`

**How it shows.** A proxy begins while the window's edge is amid a large record. Its stream from the first height passes that record only while all its nodes answer. With one down it brings no record, though the later ones can be read by number.

**Cause.** The proxy asks its nodes each time whether the record's first pieces have expired. A silent node may be an archive that has them, so the answer is unknown, and the stream waits.

**Fix.** The archive's first and last headers can prove that all earlier blocks have left the window. A stream from the first height then begins after such a record, unless a node gives its pieces. A read of that record still gets 503 while a node is silent, and never a 410 that an archive could refute.

**Rejected.** Keeping the nodes' verdict does not help a proxy that nobody had asked before the node went down.

**Cost.** A frozen node delays such a stream's start by 4 s.
