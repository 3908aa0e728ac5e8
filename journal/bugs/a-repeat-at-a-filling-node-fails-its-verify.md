# A repeat at a filling node fails its verify, and its backup's restore

- **Bug:** 12780
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests against the promises
- **Tests:** `TestVerifyPassesAnOwedBlockThatARepeatHasBrought`

**How it showed.** A client repeats a saved post at a node that still owes its block. Until a peer has sent that block, `barge verify` exits with 1 and calls its certificate damaged. So does the restore of a backup from that time. The disk is sound, and the node mends itself.

**Cause.** The fix of bug 12355 keeps the repeat's bytes, which may be the last copy, and so holds a block without its certificate. The store cannot tell that from a certificate that was lost. That fix stays, since a false alarm is less harm than a lost blob.

**Fix.** The block's record of damage says that it was owed when its first part came. `barge verify` and a backup count it as still owed, and the node fetches it as before. It counts as damaged once every peer has said that it lacks the rest, or once the index has been rebuilt.

**Cost.** Rot in such a block is not reported until the rest has come, which also repairs it.
