# A retried payload gets another commitment and a second slot

- **Bug:** 2306
- **State:** open
- **Found by:** a model that tested posting
- **Tests:** `TestAPayloadThatWasOnceInterruptedGetsOneReceiptAWindowLater`

**How it shows.** A payload's manifest was committed 8 s after its pieces. One retry window later the same bytes were posted, and retried after 7 s. The two receipts had different blocks and commitments. Each was true.

**Cause.** The first post finds that the unsalted manifest is still a repeat, and salts it. The retry begins with the unsalted one, which has left the retry window by then and is committed anew.

**Suggested fix, untried.** If all pieces were repeats, look the salted manifest up first.
