# An order from old backups ran beside the later validators

- **Bug:** 10901
- **State:** fixed
- **Found by:** a model that tried suspected forks on the real programs
- **Tests:** `TestAnOrderHasTheChartersOfTheOperatorsCheckpointThatItUndoes`, `TestAProposalThatWasNeverAnnouncedHoldsNoOrderUpOnceItIsTold`

**How it showed.** A charter had replaced all validators, and the new ones were cut off. The old ones were restored from before it, and given an order. Both sets then gave receipts.

**Cause.** Only the nodes' own homes said which charters an order undoes. `barge order` did not read the operator's checkpoint.

**Fix.** The command reads the checkpoints beside the key and the genesis, and all charters of the drafts' homes. The order's file and its message carry the links of those that it undoes, so the era waits for their validators. The checkpoint may be older than the charter, so `barge charter propose` notes its number beside the key, if it changes the validators. If no link has that number, `barge order` refuses until it is fetched, or `--last-charter` says that it was never announced.

**What is left.** The operator's machine need not know of a charter that validators made by themselves, as a rotation is, and its notes may be from an old backup. No program can see either: see [bug 2001](restored-validators-did-not-wait-for-newcomers.md).

**Cost.** Such an era now waits, and [for good](../restore-notes.md#an-order-whose-later-validators-are-destroyed) if a third of those keys are destroyed. Until the era has begun, each session begins with up to 256 KiB of links.
