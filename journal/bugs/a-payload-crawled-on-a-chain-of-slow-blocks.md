# A payload crawled on a chain of slow blocks

- **Bug:** 6600
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestWaitingForSlowBlocksIsNotTakenForANarrowUplink`

**How it showed.** With a block every 12 s, posting 16 MiB timed out. It had taken 39 s.

**Cause.** The fix of bug 4205 took the wait for a block for the time of the upload.

**Fix.** It leaves out twice the part of the interval that exceeds a second.

**Cost.** On such a chain the client can overrate a narrow link.
