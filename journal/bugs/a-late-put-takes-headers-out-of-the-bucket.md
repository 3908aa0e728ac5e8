# A late put takes headers out of a proxy's bucket

- **Bug:** 2608
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestALatePutTakesNoHeadersOutOfTheStore`, `TestEveryConfirmedFrameIsServedOrWasReportedMissing`, `TestTheHiddenHolesOfAReleasedArchiveAreFilledOrReported`

**How it showed.** Packets to the bucket were dropped for 15 s. The proxy gave a put up, and later completed that file of headers. The old, shorter file then arrived and replaced it. No gap was reported, and with the nodes down 10 of 10 frames got 503. A later check or read finds the hole, and needs a node to mend it.

**Cause.** A segment is rewritten under one key with no condition, and a put that timed out counts as not done.

**Fix.** A segment is stored in [parts that are written once](../parts.md), and so are links and orders.

**Cost.** Headers take twice the space. A read of a segment takes a list and three gets, where it took one get. Earlier releases do not read the parts.
