# Blocks that were given up still ended a window

- **Bug:** 516
- **State:** fixed
- **Found by:** the black box, on seed 7 in the phase `giveup`, before any release had it
- **Tests:** `TestGivingBlocksUpTakesBackWhatOnlyTheyHadEnded`

**How it showed.** After an order, nodes answered 410 for blobs that were past their date, but that the shorter chain had not let expire by W3.

**Cause.** [The start of the window](../on-time.md) that a node keeps was checked against its own block, and not against the tip that had allowed it.

**Fix.** It counts only while the store has that tip. A node that starts on another works it out again: without that, seed 1010 saw a restored store's range begin before it had at the backup.

**Cost.** None.

**Checked.** A model-written second reading found nothing more. The test fails without the fix.
