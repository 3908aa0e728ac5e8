# A retired quorum can rewrite its own blocks for a client

- **Bug:** 762
- **State:** fixed
- **Found by:** a review of the charters against their design
- **Tests:** `TestARetiredQuorumCannotRewriteItsOwnBlocks`, `TestANodeWithACheckpointCommitsNoBlockThatRetiredKeysHaveForged`

**How it showed.** A client had a checkpoint with two replacements, and a testimony of the present validators. It accepted a block 1 with a blob that was never posted, signed by the first validators.

**Cause.** Nothing ties an old block to the later chain. The assumption covered a charter's keys only while somebody takes it for the newest, but a reader relies on them for as long as it reads their heights.

**Fix.** A block of a retired charter counts only as an ancestor of one that the charter in force has certified. Headers name two more ancestors, which makes that path short. A syncing node had the same fault, and now links the headers down to its tip first. See [retired keys](../retired-keys.md).
