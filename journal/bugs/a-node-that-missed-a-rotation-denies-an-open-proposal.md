# A node that missed a rotation denies an open proposal

- **Bug:** 2006
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestANodeThatWasDownDuringARotationListsAnOpenProposal`

**How it showed.** While a validator is down, a proposal is put on record and another validator rotates its keys. The first returns and fetches every block. It lists no proposal, and `barge charter approve` there says that none has the id.

**Cause.** A node learns charters before blocks. `Desk` then skips all notes from before the newest announcement, though a rotation cancels no proposal.

**Fix.** It goes by the announcement of the last approved charter, both at a start and at a commit. Proposals whose blocks it does not get [come from its peers](a-node-that-skipped-a-proposals-block-denied-it.md).

**Cost.** None is known.
