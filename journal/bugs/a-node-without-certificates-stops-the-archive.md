# One node that leaves certificates out stops a proxy's archive

- **Bug:** 2603
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestANodeThatLeavesCertificatesOutDoesNotStopTheArchive`

**How it shows.** The first of three nodes sent each block one block late, without its certificate. The proxy archived no header, and 20 confirmed frames got 503 after the window. It now reports that it is behind, but does not leave that node.

**Cause.** The client proves each block by the next, and discards the proving block. The archive saves nothing until a batch ends with a block that has its own certificate.

**Suggested fix, untried.** Ask another node for the certificate, or hand the proving block to the archive.
