# A backlog spins out empty blocks

- **Bug:** 2304
- **State:** fixed
- **Found by:** a model that tested rows and shares
- **Tests:** `TestAPostThatNoBlockCanTakeSpinsOutNoEmptyBlocks`, `TestAfterTwoHastyEmptyBlocksEverybodyIgnoresACall`, `TestPostsThatNoBlockCanTakeHarmNoOthers`

**How it shows.** A share is registered and the commons has a backlog, or one manifest lacks a piece. On loopback the chain then makes about 90 blocks a second, nearly all empty. Disks grow, and all that is counted in blocks passes sooner.

**Cause.** A validator hurries every height while it holds any post, even one that no block may take yet. An empty eager block costs nothing of the schedule.

**Fix.** Which blocks are valid has not changed.

- A manifest that lacks a piece hurries nobody.
- A hurried proposer that has only posts beyond their shares lingers for their next slot, as it does for bytes.
- After two empty blocks that each came within half an interval, every validator ignores calls to hurry. That goes by the chain alone, so nobody shortens its wait for a proposer that ignores the call. It also bounds what liars gain by calling. A proposer with a post still seals at once.

**Rejected.** A least cost for each block would make stored headers invalid. A budget of empty blocks for each interval would slow large posts, each of which is given to a turn two heights ahead.

**Cost.** Liars can still seal their own turns early and empty. After two such blocks the next liar can hold its round as if no post waited: 1.45 s by default, in place of 0.73 s.
Until all validators are upgraded, older ones may give up on a proposer that ignores their call, which costs a round.
