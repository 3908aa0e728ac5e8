# A liar that held its commit back kept its turns

- **Bug:** 740
- **State:** fixed
- **Found by:** the adversary's search, climbing on the posts' wait at the eager pace
- **Tests:** `TestLiarsThatHoldTheirCommitsBackLoseTheirTurns`, `TestWhichTurnsAValidatorComplainsOf`

**How it showed.** Four liars of 13 built 19 of 46 blocks, each after a round that had failed, and the p99 of 36 posts was 57 s. A liar that drags out its round is promised to be last.

**Cause.** The liar lets just enough honest validators precommit its block, keeps its own precommits until the next round is nearly over, and then shows a commit of its own round. No header may then list it as `missed`.
If the block is committed in the later round, only the next proposer can say so, and a liar does not.

**Fix.** [Complaints](../wasted-turns.md#remembering), which need no proof.

**Cost.** One to 16 bytes in each header. A liar keeps its turns until a third of the power has proposed, which is about 80 heights among 120.
