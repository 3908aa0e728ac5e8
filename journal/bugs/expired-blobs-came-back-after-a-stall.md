# Expired blobs came back for a second after a stall

- **Bug:** 860
- **State:** fixed
- **Found by:** B5 of the black box, seed 2014
- **Tests:** `TestAnExpiredBlobDoesNotComeBackWithTheFirstBlockAfterAStall`

**How it showed.** All nodes were killed as the window of some blocks ended. Ninety reads then got those blobs 11 to 12 s after they had expired.

**Cause.** A node that is not live says 503 for a blob past its date, and a live one goes by the start of its window. A timer moved that start once a second, and only for a new tip.
So the first block after a stall ended the 503 at once, and the 410 began at the next tick. In the record that block came at 261.44 s, and all ninety reads began between 261.46 and 262.38 s, at six validators. Before it those said 503.
The blobs were as overdue as the stall was long.

**Fix.** A live node reviews its window before it serves a blob that is past its date. A block that comes before the timer's first tick now counts as new, too.
The first guess was that the window must also move during a stall. The record refutes that, and it would have broken the promise that nothing expires then. Waking the timer at each commit would only have shortened the race to one fsync.

**Cost.** Such a read may wait for one write of `ages.json`. Reads inside the window do not.
