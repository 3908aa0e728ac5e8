# A filling node called a renewed blob expired

- **Bug:** 10102
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestAFillingNodeCallsNoBlobExpiredForItsOlderCopy`

**How it showed.** A node held the older of two blocks with the same bytes, and owed the newer. It said 410 for the commitment 15 s before its `expires_at`.

**Cause.** The store prefers a copy that it holds, inside its own window. The API's window can start later, and it took that one copy's end for the blob's.

**Fix.** If the best copy is gone, the search goes on with the newest. So it does for a payload's manifest.
