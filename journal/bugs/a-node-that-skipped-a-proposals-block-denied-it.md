# A node that had skipped a proposal's block denied it

- **Bug:** 6450
- **State:** fixed
- **Found by:** a model that fixed bug 2006, by reading
- **Tests:** `TestANodeThatHasMissedTheBlockOfAProposalListsIt`, `TestANodeAsksForTheProposalsThatItLacksAndBelievesOnlySignatures`

**How it showed.** A proposal outlasts the retention of its block. A node that starts empty after that is live, and lists no proposal. So does one that is seeded with the store of an earlier release.

**Cause.** Notes were gathered only from the blocks that a node committed itself.

**Fix.** A standing counts the sender's open proposals and their approvals. A node that has caught up and has fewer asks for them, and checks them like any note. Meanwhile `/v1/charter` says 503, for at most 1.5 s, since a claim proves nothing.
Validators never had to agree on the notes, so no rule of validity changes. Earlier releases skip the count and send none, so they are never asked.

**Cost.** A node whose peers are all of earlier releases, lack the proposal or withhold it learns of it only by its next approval, as before. Waiting rotations are not fetched: `barge charter rotate` posts its own again.
