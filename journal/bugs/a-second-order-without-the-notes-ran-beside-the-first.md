# A second order without the notes ran beside the first

- **Bug:** 10902
- **State:** fixed
- **Found by:** a model that tried suspected forks on the real programs
- **Tests:** `TestWithoutItsNotesAnOrderMustBeToldWhatItUndoes`

**How it showed.** An order had gone back to earlier validators. A second one was signed with a copy of the key and the genesis alone, and its era began beside the first one's.

**Cause.** Missing notes looked like a chain without orders, and the runbook did not have them backed up.

**Fix.** `barge genesis` and `barge init` note that there has been no order. Without a note of the chain, `barge order` makes no new order until it is given `--last-order` and `--last-charter`. It also uses the notes of other keys in those folders, and the orders of the checkpoint.

**Cost.** The key of an earlier release has no note before its first order, which therefore needs both flags.
