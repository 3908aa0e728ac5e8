# Clocks that stay ahead end a blob before its receipt's date

- **Bug:** 5011
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestABlockLastsUntilItsReceiptsDateThoughTheClocksStayAhead`

**How it shows.** A blob is saved while a quorum's clocks are five minutes ahead, and they stay so. It lasts its whole window, but is refused five minutes before `expires_at` by a right clock. The same follows if the clocks are corrected and the operator ends the pause of expiry, which the test leaves out.

**Cause.** The receipt is dated by the wrong clocks, and no node knows the true date.

**No fix is known.** It would take a source of time beyond the validators' clocks, which the test would then have to supply.
