# A payload's receipt ignores the namespace

- **Bug:** 2809
- **State:** fixed
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestAPayloadHasNoReceiptInAnotherNamespace`

**How it showed.** A payload is saved in `theirs`. Its receipt with `?namespace=mine` gets 200, where a blob's gets 404. A rollup that looks only at the status takes a stranger's payload for its own.

**Cause.** `getPayloadReceipt` uses the namespace only to word a 410.

**Fix.** `findPayload` takes the namespace, and says 404 if the manifest names another.

**Cost.** None.
