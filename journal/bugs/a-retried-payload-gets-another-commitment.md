# A retried payload gets another commitment and a second slot

- **Bug:** 2306
- **State:** fixed
- **Found by:** a model that tested posting
- **Tests:** `TestAPayloadThatWasOnceInterruptedGetsOneReceiptAWindowLater`

**How it showed.** A payload's manifest was committed 8 s after its pieces. One retry window later the same bytes were posted, and retried after 7 s. The two receipts had different blocks and commitments. Each was true.

**Cause.** The first post finds that the unsalted manifest is still a repeat, and salts it. The retry begins with the unsalted one, which has left the retry window by then and is committed anew.

**Fix.** A node refuses a manifest without a salt with 409, while the salted one for the same pieces is a repeat. The feeder then sends the salted one. Looking that up first would cost every payload a round trip.

**Cost.** A client of an earlier release gets an error there in place of a second receipt. A node that lacks the salted manifest's block cannot refuse, and the validators do not check this.
