# New nodes waited at block 0 for a base that nobody had

- **Bug:** 13255
- **State:** fixed
- **Found by:** a model that tested the core, by reading
- **Tests:** `TestNewNodesFetchWhatThereIsWhileNoPeerHasTheirBase`

**How it showed.** Three validators with new disks had seen the last commit when its only holder died. A follower had all but the last blocks. The three took none of those, and said that they waited after block 0. By the steps for giving up blocks, the operator would have moved the follower's store aside, and kept nothing.

**Cause.** A base is the highest commit that a node has seen, and it waited for that without end.

**Fix.** If no peer claims the base and one has more than the node, it fetches in order what there is. It takes a base again once a peer claims that block, or the chain goes on.
