# A repeat at a filling node fails its verify, and its backup's restore

- **Bug:** 12780
- **State:** open
- **Found by:** a model that checked a record of clients' requests against the promises
- **Tests:** `TestVerifyPassesAnOwedBlockThatARepeatHasBrought`

**How it shows.** A client repeats a saved post at a node that still owes its block. Until a peer has sent that block, `barge verify` exits with 1 and calls its certificate damaged. So does the restore of a backup from that time. The disk is sound, and the node mends itself.

**Cause.** The fix of bug 12355 keeps the repeat's bytes, which may be the last copy, and so holds a block without its certificate. The store cannot tell that from a certificate that was lost. That fix stays, since a false alarm is less harm than a lost blob.

**A fix, not tried.** Count such a block as still owed. One whose certificate was really lost looks the same today, and must stay an error.
