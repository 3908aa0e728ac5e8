# A node that awaited the registry was called damaged

- **Bug:** 10607
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestADocumentBelowABaseIsAwaitedAndNotDamaged`

**How it showed.** A node was stopped just after it had joined at the tip. `barge verify`, and the restore of its backup, exited with 1.

**Cause.** A missing file of the registry in force was always damage. But only a commit writes it with its block, and a node that joins jumps over that block.

**Fix.** If the block lies below the jump, or among the headers that are still to come, the file is awaited: `barge verify` exits with 5. A damaged file, and a missing one whose block the node has committed, are still damage.

**Cost.** A node that has jumped and later loses that file gets 5 in place of 1. The remedy is the same.

**A wrong guess.** The first fix allowed it only while the store lacked the block. A store that has filled holds the block, and still has no file until the node next looks for the registry.
