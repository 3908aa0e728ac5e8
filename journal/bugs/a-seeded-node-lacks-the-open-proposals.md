# A seeded node lacks the open proposals

- **Bug:** 4303
- **State:** partly fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANodeThatIsSeededWithAStoreListsAnOpenProposal`

**How it shows.** A newcomer is seeded with a store that was copied after the approvals. It is live, lists no proposal, and never shows its readiness. So the charter is never announced. Proposing and approving again change nothing.

**Cause.** Notes are gathered only as blocks are committed, and kept in `charters/`, outside the store.

**What is fixed.** The runbook's backup and seeding copy `data/charters` too, and a node that gets both lists the proposal. One that gets only the store still denies it.

**Suggested fix, untried.** Keep the height that the notes cover, and read later ones from the store at a start.
