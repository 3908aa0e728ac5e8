# A lagging validator's lying child starves its followers

- **Bug:** 7222
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAValidatorThatStaysFarBehindServesAFollowerThatItsTreeDoesNot`

**How it shows.** A validator is far behind, and its one child passes nothing on. A follower that knows no other node gets no old block until the validator has caught up. It could not have been current before then, but it now begins to sync only afterwards.

**Cause.** Such a validator [keeps its link for catching up](../return.md), and leaves its other followers to the tree.

**Why it is open.** The validator cannot tell this follower from those that the tree feeds, so it would have to give all of them a share of its link, and would vote later. A second contact avoids it.

**A draft.** Each refused follower gets an appointment for one reply, at least 10 s away and 2 s after the last. That costs about 5 Mbit/s, and passes the test. It was left out, since the simulator's long tests had not finished with it.
