# One node that leaves certificates out stops a proxy's archive

- **Bug:** 2603
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestANodeThatLeavesCertificatesOutDoesNotStopTheArchive`

**How it showed.** The first of three nodes sent each block one block late, without its certificate. The proxy archived no header, and 20 confirmed frames got 503 after the window.

**Cause.** The client proves each block by the next, and discards the proving block. The archive saves nothing until a batch ends with a block that has its own certificate.

**Fix.** When a block that could end a save comes without its certificate, the archive asks the other nodes for that.

**Rejected.** Keeping the proving block. The liar chooses it, and may take one that is far ahead.

**Cost.** One more read at each node, for each second and each segment in which certificates are missing.
