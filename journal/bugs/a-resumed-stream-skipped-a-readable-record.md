# A resumed stream skipped a readable record

- **Bug:** 12903
- **State:** fixed
- **Found by:** a model that tested the fix of 10601
- **Tests:** `TestAStreamThatMeetsAnExpiredPayloadSaysWhereToGoOn`

**How it showed.** A listener followed an empty log from height 0, got an id without an event, and resumed much later. The second record had expired with its pieces by then. The stream began at the third, and said nothing of the first. No release had the bug.

**Cause.** A stream from the first height begins after such a record, and a listener counted as new for as long as it had had no event.

**Fix.** A listener that gives any id is not new. It gets the first record, and then the error with the next number.

**Cost.** None.
