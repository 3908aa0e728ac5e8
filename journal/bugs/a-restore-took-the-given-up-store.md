# A restore took the given-up store, and called it sound

- **Bug:** 10312
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARestoreCountsNoBlockThatAnOrderGivesUp`

**How it showed.** An archive was backed up before and after `barge rewind`. The restore took the longer store, and exited with 0. The node then exited for a fork.

**Cause.** Backups were compared by their era alone, which was the same in both. Nothing compared the store with the home's order.

**Fix.** A backup records its home's order, and blocks above the newest order's height count for nothing. If the order gives up the tip all the same, `barge verify` says so and names `barge rewind`, and the restore exits with 5.

**Cost.** An archive that is restored from before a rollback gets exit code 5 where it got 0.
