# A lying node passed a record off as a plain blob

- **Bug:** 12002
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestANodeCannotLeaveARecordsMarkOutOfItsReceipt`, `TestAPlainReceiptTakesNoSectionOnceTheRegistryIsKnown`

**How it showed.** One node of three left `epoch` and `number` out of a receipt. `barge get --receipt` showed record 1 as a blob without a number, and exited with 0.

**Cause.** A path does not cover a mark. The client asked for the section, which does, only if the node's own receipt had a mark.

**Fix.** From version 4 on, a path is enough only if the block's registry shows that the namespace is not ordered. A client that lacks that registry takes the section, and fetches the registry in the background.

**Cost.** On a chain whose registry has changed, a client's first receipts take one more request, and so does each receipt of a block under an earlier registry.
