# A stalled node hid a blob that was dated ahead

- **Bug:** 3209
- **State:** fixed
- **Found by:** a model that tested the leads of earlier testers
- **Tests:** `TestAStalledNodeServesABlobThatIsDatedAheadOfItsNewerCopy`

**How it showed.** A blob was saved while the clocks were ahead, and again once they were right. The second copy passed its date, and the chain stalled. Half an hour before the first receipt ran out, a read by hash got 503.

**Cause.** Such a read finds the newest copy, which a node that was not live doubted by that copy's own date.

**Fix.** That of [bug 1200](a-newer-copy-hid-a-receipt-that-held.md) covers it: a block is doubted only once every receipt through its height has run out.
