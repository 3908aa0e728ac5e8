# A leaver that has rotated cannot be added again

- **Bug:** 3219
- **State:** open
- **Found by:** a model that tested the leads of earlier testers
- **Tests:** `TestALeaverIsNotProposedAgainWithTheKeyThatItRetired`

**How it shows.** A validator rotates its keys, and is later removed. Its `contact.json` is proposed again. The proposal names the retired key, and waits for a readiness that never comes, while the node is live.

**Cause.** Only `barge keygen` writes that file.

**Suggested fix, untried.** Rewrite it at a rotation. Refuse to add a key that was rotated away, since it may be stolen.
