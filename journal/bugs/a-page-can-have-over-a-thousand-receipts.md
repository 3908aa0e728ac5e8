# A page can have over 1,000 receipts

- **Bug:** 1002
- **State:** open
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestAPageHasAtMostAThousandReceiptsHoweverWideABlockIs`

**How it shows.** W8 says that a page has whole blocks and at most 1,000 receipts. A block with 1,001 blobs of one namespace gives a page of 1,001, and a block can have 16,384.

**Cause.** No page of such a block meets both halves. The code keeps whole blocks, so a client that goes on from `through` misses nothing. Chains of up to 1,000 blobs a block, which include all that `b930fe78` could run, keep the promise.

**No fix keeps both.** Only a decision to change the promise can close this, and none was made.
