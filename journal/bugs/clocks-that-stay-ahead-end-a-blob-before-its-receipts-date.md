# Clocks that stay ahead end a blob before its receipt's date

- **Bug:** 5011
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestABlockLastsUntilItsReceiptsDateThoughTheClocksStayAhead`

**How it shows.** A blob is saved while a quorum's clocks are five minutes ahead, and they stay so. It lasts its whole window, but is refused five minutes before `expires_at` by a right clock. The same follows if the clocks are corrected and the operator ends the pause of expiry, which the test leaves out.

**Cause.** The receipt is dated by the wrong clocks, and no node knows the true date.

**No fix is possible without another source of time.** Take a run in which all clocks are five minutes ahead, and the same run five minutes later with right clocks. Every node sees the same in both. The second must refuse the blob when its clock shows the receipt's date, so the first does too.

Serving every blob for some time past its date was weighed too. It covers only clocks that are ahead by less than that, and breaks B5 by as much on every healthy chain.
