# A stored block made the client panic

- **Bug:** 2617
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAStoredBlockWithALaterCertificateProvesTheHeightsBetween`

**How it showed.** The proxy exited with an index out of range, after a charter or an order.

**Cause.** A block from the archive has a later block's certificate. As a line's new root, it raised the line's top above every known hash.

**Fix.** A lower root adds its certificate's block to the line, as a first root does.

**Cost.** None.
