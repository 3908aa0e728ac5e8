# A stream of an abandoned branch ended a validator at every start

- **Bug:** 65
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAStreamOfTheAbandonedBranchIsNotSentAgain`

**How it showed.** After a fork with equally long branches, a validator exited at every start with `a stream message is not from its round's proposer`.

**Cause.** Its log still had the stream that it had opened as the next proposer of the abandoned branch. On the chosen one that turn was another's, and sending it again was a fatal error.

**Fix.** With `fork.settled_through` a validator drops a record that is beyond its own chain, through one above that height, and so also a lock there. See [the shorter branch](the-shorter-branch-halted-the-chain.md).

**Cost.** None beyond that.
