# `keygen`, `genesis` and `join` could not be run again after a full disk

- **Bug:** 91
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestCommandLine`

**How it showed.** Each left an empty or half-written file, and then refused because it existed.

**Cause.** Files were written in place, and `genesis.json`, which marks success, came first.

**Fix.** A public file is written under another name, synced and renamed, and the one that marks success comes last. A key that nobody has learned of is removed if its command fails. `test/testdata/full-disk.txt` has the cases.

**Cost.** A few more fsyncs when a network is set up.
