# A filling node exited when it replaced its base

- **Bug:** 10104
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestASecondBaseFailsNoWriteOfAnOwedBlock`

**How it showed.** 4 of 21 such joins ended with `its header or its hints are still to come`.

**Cause.** Owed blocks are written without the lock that a base takes. The write saw that a block had its place, and then that it had no header.

**Fix.** Such a block counts as having no place, and [is fetched again](a-second-base-left-gaps-that-nobody-fetched.md).
