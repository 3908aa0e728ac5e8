# A write just after a start hid a lost file from the survey

- **Bug:** 13263
- **State:** fixed
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestAWriteBeforeTheFirstSurveyHidesNoLostFile`

**How it showed.** A filling node lost a shelf while it was stopped. After its start it fetched a block of that shelf before the survey had come there. It then said that it was whole, with the shelf's other blobs missing.

**Cause.** The survey goes by lengths, and the write gave the file its length back. Only the repair of a block that was not on record looked at its neighbours first.

**Fix.** Every write below the tip first finishes the survey. A cold file is not lengthened before its folder has been measured.

**Cost.** After a start, repairs and fills wait for the survey, which reads no blob.
