# Revoking a key of zeros spoiled every listing of the registry

- **Bug:** 101
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestCommandLine`

**How it showed.** `barge ticket revoke` took 64 zeros. The registry listed them for good, and `barge namespace apply` then refused every output of `barge namespace list --json`.

**Cause.** A file may not have that key, since it is also how null is decoded, and the command did not check.

**Fix.** The command refuses it. `test/testdata/registry.txt` has the case.

The same tester saw that configuration.md had the operator delete a ticket before revoking its key, which loses the record of that key. It now gives the other order.

**Cost.** None.
