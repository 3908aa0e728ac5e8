# One node holds a refusal up until the timeout

- **Bug:** 5035
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPostWithAWrongTokenEndsThoughANodeIsUnavailable`, `TestAReadOfAnExpiredBlobEndsThoughAnArchiveStaysSilent`

**How it shows.** Two nodes of three refuse a post for its token while the third keeps saying 503. Or two say that a blob has expired while the third, which has called itself an archive, is frozen. Either call lasts until its context ends, where one failed node should cost under 3 s.

**Cause.** `unlessAnotherMayTake` and `judgeExpiry` wait without a limit for a node that may yet take the post or have the blob.

**Suggested fix, untried.** End the call with `ErrUnavailable` after a limit. Callers must then retry to outwait a restart.
