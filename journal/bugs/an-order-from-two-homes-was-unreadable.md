# An order from two homes could not be read

- **Bug:** 2514
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnOrderFromTwoHomesGoesByTheChartersOfItsBlock`

**How it showed.** The first `--home` had missed a change of the validators. `barge order` succeeded, and every node refused its file with "malformed header".

**Cause.** The file named the block's proposer by the first home's charters.

**Fix.** The command takes each draft's charters with it, and the block is written by those of its own branch.

**Cost.** None.
