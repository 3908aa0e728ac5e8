# Naming a block of the chosen branch kept a validator's record of the abandoned one

- **Bug:** 214
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 156
- **Tests:** `TestANamedBlockKeepsNoRecordOfTheAbandonedBranch`

**How it showed.** A fork with branches of equal length was settled as the runbook says. In 2 runs of 8 a validator of the abandoned branch exited over a stream that was not from its round's proposer. In a test one also stopped with a new `fork:`.

**Cause.** A validator disowns what it signed beyond the highest commit that it knows. `fork.chosen_block` had raised that height first, so the abandoned votes and locks did not count as beyond it.

**Fix.** The named block is taken last, after the record has been judged. No validator exited in 16 runs.

**Cost.** None.
