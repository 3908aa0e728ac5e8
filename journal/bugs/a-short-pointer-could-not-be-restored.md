# A short pointer could not be restored

- **Bug:** 7262
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAShortPointerIsRestored`

**How it showed.** After a rollback, a pointer of 42 or 43 bytes into a lost block got 503 for good, and its rollup could not pass it.

**Cause.** Such a pointer names no block, so no node can tell it from a false one ([bug 553](after-an-order-a-false-pointer-got-bytes.md)). That is no reason since a writer must name each pointer that it restores.

**Fix.** It is restored like any other. A payload's commits only to its old manifest, so that is put again too, and each piece is found by its hash.

**Cost.** One lookup for each piece. A false short pointer still gets 503, and must: a node gets the same request for one that was issued in another namespace or chain, which may never get 404.
