# A seeded node lacks the open proposals

- **Bug:** 4303
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANodeThatIsSeededWithAStoreListsAnOpenProposal`, `TestAStartCopiesTheOldFoldersIntoTheStore`

**How it showed.** A newcomer is seeded with a store that was copied after the approvals. It is live, lists no proposal, and never shows its readiness. So the charter is never announced. Proposing and approving again change nothing.

**Cause.** Notes are gathered only as blocks are committed, and kept in `charters/`, outside the store.

**Fix.** The first copy of `charters/`, with the notes and the hand-overs, is now inside the store. So any copy of a store has them. Each start gives every folder what only the others have. A `data/charters` of an earlier release is still read, and kept up.
An earlier fix only added that folder to the runbook's copies. Reading the notes from the blocks again was not tried, since a proposal can outlast its block.

**Cost.** An upgraded home has three copies of a few small files. A store that an earlier release last opened has no notes, so a node that is seeded with it [asks its peers](a-node-that-skipped-a-proposals-block-denied-it.md).
