# A lock whose blobs all have lost waits for the operator

- **Bug:** 7000
- **State:** open
- **Found by:** a model that tested restores and orders
- **Tests:** `TestALockWhoseBlobsAllHaveLostNeedsNoOperator`, `TestOneLiarCanHaveCommittedALockWhoseBlobsAllHaveLost`

**How it shows.** All validators return with an old or empty `data/` while a block was being voted on. The chain stalls until `barge recover`, which the status asks for.

**Cause.** The record's second copy keeps the lock, and the block's blobs were in `data/`.

**No fix keeps both agreement and progress.** Suppose that A and B have precommitted, C has not, and D answers that it has no lock, no commit and no blobs. In one history that is true. In the other D is Byzantine, and has added its own precommit to the two. It has given the commit and the blobs to a follower that is now cut off, and that has issued receipts. The three have the same records, marks and answers in both. So dropping the lock would fork the chain with one faulty validator. The second test plays that: one more signature makes a quorum for the lost block, and validators that drop their locks commit another at its height.

**Weighed, and not built.** A validator could write a block's blobs beside the record's second copy before it precommits. That doubles what it writes, on a disk that is chosen to be small, and puts a second wait for the blobs into every round.

**If a quorum had precommitted,** its repeated precommits can decide the block, and then only an order helps. That is [bug 7325](a-status-asks-for-a-recovery-that-cannot-end.md).
