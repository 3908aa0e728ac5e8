# A late proxy's stream waits for a silent node

- **Bug:** 12902
- **State:** open
- **Found by:** a model that tested the fix of 10601
- **Tests:** `TestALateProxyStreamsFromItsFirstHeightWhileItsNodesAreDown`

**How it shows.** A proxy begins while the window's edge is amid a large record. Its stream from the first height passes that record only while all its nodes answer. With one down it brings no record, though the later ones can be read by number.

**Cause.** The proxy asks its nodes each time whether the record's first pieces have expired. A silent node may be an archive that has them, so the answer is unknown, and the stream waits.

**Next.** The archive could keep the verdict once every node has given it. No fix has been tried.
