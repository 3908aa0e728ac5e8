# One frozen node hid a proxy's second namespace

- **Bug:** 12106
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAFrozenNodeHidesNoNamespacesBlob`

**How it showed.** With one of three nodes frozen, an expired blob of a proxy's second namespace could not be read by its commitment.

**Cause.** The namespaces were tried in turn, and the first waited for every node's word of the height until the attempt was over.

**Fix.** All are tried at once.
