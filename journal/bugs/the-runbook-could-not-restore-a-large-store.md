# The runbook could not restore a large store

- **Bug:** 6605
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestTheRunbookFindsTheBlocksOfAVeryLargeBackup`

**How it showed.** With 55,000 files, as in a store of 7 TB, the restore stopped at the line that means "the copy has no blocks".

**Cause.** That line gave all the names to `ls`, which exceeded the limit on arguments.

**Fix.** The shell matches them itself.

**Cost.** None.
