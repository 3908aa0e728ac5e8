# An archive with old damage that nobody could mend stopped repairing

- **Bug:** 14
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestOldDamageThatNobodyCanRepairDoesNotShutOutNewDamage`, `TestEachDamagedBlockIsCountedOnceAndReadersCanListOnlySoMany`

**How it showed.** An archive had lost 4,500 blocks that every peer had pruned. A fresh blob was then damaged. It was never asked for, although four peers had it, and so was lost too.

**Cause.** Reads and the scrub split the lost run into single entries, and a list of 4,096 entries took no more.

**Fix.** A single block is listed beside its run and does not split it. None is turned away: the oldest single block makes room. One that a reader meets again goes to the front again. None of this depends on what peers say that they have pruned.

**Cost.** None measured.
