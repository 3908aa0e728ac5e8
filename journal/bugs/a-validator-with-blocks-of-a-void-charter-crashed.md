# A validator with the blocks of a void charter crashed

- **Bug:** 13351
- **State:** fixed
- **Found by:** `TestSeedsOfDisasters`, on seed 88
- **Tests:** `TestHeadersOfAVoidCharterSayNothingOfTheTurns`

**How it showed.** An order undid a charter that had added a validator. A validator that still had that charter's blocks got the order, and panicked before its status could ask for its store to be moved aside.

**Cause.** The schedule of turns took every header at a height that its charter governs. The fifth proposer was then looked up among four.

**Fix.** It passes over a header that names another charter.
