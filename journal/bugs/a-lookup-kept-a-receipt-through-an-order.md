# A lookup that waited through an order returned a receipt that was given up

- **Bug:** 436
- **State:** fixed
- **Found by:** an independent review of the fixes of bugs 416 to 419
- **Tests:** `TestALookupThatWaitsThroughAnOrderGivesNoCopyThatWasGivenUp`, `TestAReadGivesNoPlaceThatItsClientKnowsToBeGivenUp`

**How it showed.** One of three nodes gave the receipt of a copy from before the retry window, and the other two were slow. The operator gave that copy's block up. They then answered with an earlier copy, or with "expired", and `Receipt` and `PayloadReceipt` returned the one that was given up. No node had to lie. With real processes, `barge get --receipt` exited with 0 and named block 19, while a live node said 2.

**Cause.** [Bug 417](an-old-testimony-served-a-long-post.md) had each node's answer confirmed by a young testimony. But a lookup keeps the highest answer until more than half of the nodes know of no higher one, however long that takes, and did not look at it again.

**Fix.** An answer carries the era in which it was confirmed. When the nodes agree, the lookup needs a testimony that is at most 10 s old, and begins again unless the era of its first answer still holds.

A read had a lesser form of the fault. It checked its block before it asked for the bytes, and returned their place even if the client had learned of an order meanwhile. It now checks afterwards too. `Latest` and the registry also keep answers, but rank them by era first, and take none of an era that is known to have ended.

**Cost.** A lookup of an old copy that has waited over 10 s needs a second testimony, and so does not end while the chain stalls. One that spans an order is made twice.
