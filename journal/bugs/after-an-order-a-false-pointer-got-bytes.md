# After an order, a false pointer got bytes

- **Bug:** 553
- **State:** fixed
- **Found by:** the black box, on the fix of bug 551
- **Tests:** `TestAnOrderGivesNoFalsePointerAMeaning`

**How it showed.** After any order, a made-up pointer to height 11 got the blob of height 10, in 65 reads of seed 2. The bytes matched its hash.

**Cause.** Every miss was taken for a block that had been given up. For an old pointer that cannot be known. A new one could get bytes at a node that was behind, and 404 at the others.

**Fix.** Only a pointer that names its block is served from another copy, and only by a node that has another block at that height. A version that served a height still to come, after asking a quorum, was dropped: such a height is promised 503.

**Cost.** Old pointers have no way back. A restored frame waits until the chain is as high as its lost block was.

**Checked.** A model-written second reading found nothing more. The test fails without the fix.
