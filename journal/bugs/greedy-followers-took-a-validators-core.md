# Greedy followers took a validator's core by syncing

- **Bug:** 71
- **State:** fixed
- **Found by:** an independent review of suspected weak points
- **Tests:** `TestGreedyFollowersGetAFifthOfAValidatorsTimeAndDelayNoValidator`

**How it showed.** Eight followers asked for old headers without end. That took up to 96% of a core, and validators that shared cores made a third of their blocks.

**Cause.** Replies were paced by their bytes alone, and headers or tiny blobs cost far more time than bytes.

**Fix.** A validator measures how long each reply takes to read. Followers together get a fifth of its time, and validators another.

**Cost.** A node that catches up on headers or tiny blobs from a single validator gets a fifth of a core from it. Not measured.
