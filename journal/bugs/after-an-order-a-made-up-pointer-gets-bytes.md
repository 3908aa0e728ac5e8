# After an order, a made-up long pointer gets the bytes of another height

- **Bug:** 1004
- **State:** open
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestAPointerThatNamesNoBlockNeverMeansBytes`

**How it shows.** L4 says that a pointer means the bytes committed at its height, or nothing, at every node and for all time. On a chain that has ever given blocks up, a pointer with a wrong height and a block hash that never existed gets 200, if its namespace has the bytes anywhere. Before they are posted it gets 503.
The bytes always match the pointer's hash, and such a pointer never gets 404. So two rollup nodes cannot derive different chains from it, but one may wait where another goes on.

**Cause.** That is how a frame is restored after its block was given up. A node keeps no hash of such blocks, so it cannot tell their pointers from made-up ones. [Bug 553](after-an-order-a-false-pointer-got-bytes.md) ended this only for short pointers and for those that name the chain's block.

**Untried.** A height that no order has given up could be refused, if nodes kept the lowest kept height of all orders. Above that, keeping L4 leaves a rollup whose block was given up with no way back.
