# A retired network key outlasts a revocation

- **Bug:** 2004
- **State:** open
- **Found by:** a model that tested charters
- **Tests:** `TestARevokedValidatorDoesNotGetInWithItsRetiredKey`

**How it shows.** A validator replaces its network key. Later it is removed, and revoked with the command that `barge charter propose` prints. A copy of its first home still goes live, reads new blobs, and has a post committed.

**Cause.** Every key that a member has ever had is admitted without a ticket, and a revocation covers only the key that it names.

**Suggested fix, untried.** Admit only each name's last key. Treat an earlier one as a guest that gets only charters, so that a stale home still learns why it cannot vote.
