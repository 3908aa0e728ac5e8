# An old home with its old mark signs again

- **Bug:** 5005
- **State:** open
- **Found by:** a comparison of the fault model with the promises
- **Tests:** `TestOldHomesWithTheirOldMarksReplaceNoBlock`

**How it shows.** A validator that is resumed from a memory snapshot, or whose moved home is started again without a reboot, can sign twice, and a quorum of those forks the chain.

**Cause.** Its record matches its mark, as after a restart of the process.

**No fix keeps both agreement and progress,** as [the two histories](../two-histories.md) show. A mark that runs out would only move the limit, and would need the operator after every long stop. A step of the clock or a new generation of the virtual machine comes only with some hypervisors, and maybe after the first vote; we did not try those.
