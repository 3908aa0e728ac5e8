# The client called a good batch invalid while its node restarted

- **Bug:** 6103
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestASignedBatchIsNotCalledTooLargeWhileNoNodeAnswers`

**How it showed.** A charter had raised the limits. A client that lacked it posted a signed batch above the old limit while no node answered, and got a final error at once.

**Cause.** `checkPost` dropped the error of its search for charters, and judged by those that it had.

**Fix.** It refuses a batch for its size only after a quorum's testimony, which names the charter in force.

**Cost.** That refusal waits while the chain has no quorum.
