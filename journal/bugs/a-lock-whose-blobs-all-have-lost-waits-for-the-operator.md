# A lock whose blobs all have lost waits for the operator

- **Bug:** 7000
- **State:** open
- **Found by:** a model that tested restores and orders
- **Tests:** `TestALockWhoseBlobsAllHaveLostNeedsNoOperator`

**How it shows.** All validators return with an old or empty `data/` while a block was being voted on. The chain stalls until `barge recover`, which the status asks for.

**Cause.** The record's second copy keeps the lock, and the block's blobs were in `data/`.

**No fix keeps both agreement and progress.** Suppose that A, B and C have precommitted, and D answers that it has no commit and no blobs. In one history that is true. In the other D is Byzantine, and alone received the three precommits. It has given the commit and the blobs to a follower that is now cut off, and that has issued receipts. The three have the same records, marks and answers in both. So dropping the lock would fork the chain with one faulty validator. This is argued, and we built no release.

**Not traced.** `barge recover` ended the finder's stalls. In the test all four have precommitted and are told to recover at once, and no recovery ends within three minutes. They may have decided the block by repeating their precommits, in which case the status should ask for an order. The argument above does not excuse this part.
