# An order cannot replace validators whose keys are destroyed

- **Bug:** 13020
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnOrderCanReplaceValidatorsWhoseKeysAreDestroyed`

**How it shows.** A charter replaces two of four validators, and their homes and backups are then destroyed. An order returns to before the announcement. Its era never begins, and the operator must launch a new chain.

**Cause.** An era waits for a quorum of each charter that its order undoes, which is the fix of [bug 7320](a-validator-that-an-order-missed-can-revive-the-given-up-branch.md).

**No fix keeps both agreement and progress.** The others hear the same from destroyed validators as from ones that are cut off. Fewer holders of the order will not do either: those without it and f liars among the holders must make no quorum, so the holders need more than two thirds. [Four ways out](../restore-notes.md#an-order-whose-later-validators-are-destroyed) were weighed, and an earlier release's, the operator's word, forked the real programs.

**What it costs.** Such a chain had no quorum before the order either. A backup of the keys is enough to avoid it.
