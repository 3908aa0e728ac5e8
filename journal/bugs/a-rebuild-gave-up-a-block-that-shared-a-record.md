# A keeper's rebuild gave up an older block that shared a record

- **Bug:** 420
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestARebuildKeepsAnOlderBlockThatRepeatsAnotherOfItsBatch`

**How it showed.** A node with `storage.keep` got two blocks with the same bytes in one batch from sync, and later jumped. It then lost its index, and one of those blocks' entries in the catalog.
After the rebuild that block's blob got 410 by its place, though the node still served the bytes by hash.

**Cause.** A rebuild counts an older block without an entry as held only if it finds a record that no other block has. But the blocks of one batch shared a record.

**Fix.** Each block of a batch gets its own records, as it does when it is committed alone. The rule of the rebuild stays, since a looser one brings bug 217 back. [Bug 422](a-second-rebuild-gives-up-a-block-whose-record-was-taken.md) is what remained.

**Cost.** Bytes that are in several blocks of one batch are written once for each. The format stays, so batches that were written before this fix still share theirs.
