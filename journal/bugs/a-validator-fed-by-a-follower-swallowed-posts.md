# A validator that was cut off from the others, but fed by a follower, stayed ready and saved no post

- **Bug:** 219
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestValidatorsThatAreFedOnlyByAFollowerSayThatTheyCannotCommit`

**How it showed.** A validator listed a follower among its contacts, and lost its links to all other validators. It said `live`, passed `/readyz`, and answered every post with 504 after 30 s, for as long as the cut lasted. So did a follower that had only this validator.

**Cause.** A node asked whom it hears only after 2.5 s without a commit, and the follower went on bringing it blocks. But a validator offers its posts to validators alone.

**Fix.** A validator's commits count only while it hears a third of the power, its own included. Any such third shares a validator with the quorum that makes the blocks. A follower's do not count while its sources say that they are cut off.

**Cost.** A validator that hears less than a third sends its clients away, although one of the few whom it hears might have taken their posts on its turn.
