# A payload's receipt ignores the namespace

- **Bug:** 2809
- **State:** open
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestAPayloadHasNoReceiptInAnotherNamespace`

**How it shows.** A payload is saved in `theirs`. Its receipt with `?namespace=mine` gets 200, where a blob's gets 404. A rollup that looks only at the status takes a stranger's payload for its own.

**Cause.** `getPayloadReceipt` uses the namespace only to word a 410.

**Suggested fix, untried.** Say 404 if the manifest names another namespace.
