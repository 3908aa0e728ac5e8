# A backlog spins out empty blocks

- **Bug:** 2304
- **State:** open
- **Found by:** a model that tested rows and shares
- **Tests:** `TestAPostThatNoBlockCanTakeSpinsOutNoEmptyBlocks`

**How it shows.** A share is registered and the commons has a backlog, or one manifest lacks a piece. On loopback the chain then makes about 90 blocks a second, nearly all empty. Disks grow, and all that is counted in blocks passes sooner.

**Cause.** A validator hurries every height while it holds any post, even one that no block may take yet. An empty eager block costs nothing of the schedule.

**Suggested fix, untried.** Hurry only for a post that a block could take. A least cost for each block would make stored headers invalid, unless it begins with a charter.
