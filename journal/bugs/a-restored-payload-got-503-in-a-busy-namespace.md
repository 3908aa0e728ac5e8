# A restored payload got 503 in a busy namespace

- **Bug:** 7035
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestARestoredPayloadIsServedInABusyNamespace`

**How it showed.** A payload was put again and restored, while over 1,000 blobs of its namespace came between its first piece and its manifest. Every node said 503 for its pointer.

**Cause.** A node looked for the manifest in one page of receipts.

**Fix.** That of [bug 7142](a-restored-payload-with-a-late-manifest-got-503.md), which was found at a proxy at the same time. The page still limits the search if the two manifests differ, as when one has a salt.

**Cost.** None beyond that.
