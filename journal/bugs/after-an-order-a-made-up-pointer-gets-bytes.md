# After an order, a made-up long pointer gets the bytes of another height

- **Bug:** 1004
- **State:** fixed
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestAPointerThatNamesNoBlockNeverMeansBytes`, `TestOnlyAWriterRestoresAPointerAndOnlyThatOne`, `TestNoNodeCanTellARestoredPointerFromAMadeUpOne`

**How it shows.** L4 says that a pointer means the bytes committed at its height, or nothing, at every node and for all time. On a chain that has ever given blocks up, a pointer with a wrong height and a block hash that never existed gets 200, if its namespace has the bytes anywhere. Before they are posted it gets 503.
The bytes always match the pointer's hash, and such a pointer never gets 404. So two rollup nodes cannot derive different chains from it, but one may wait where another goes on.

**Cause.** That is how a frame is restored after its block was given up. A node keeps no hash of such blocks, so it cannot tell their pointers from made-up ones. [Bug 553](after-an-order-a-false-pointer-got-bytes.md) ended this only for short pointers and for those that name the chain's block.

**Fix.** A copy of the bytes no longer restores anything by itself. A writer of the namespace names the pointer at `/altda/NS/restore/POINTER`, which commits a blob with it, so every node and proxy answers alike.

| Rejected | Why |
|---|---|
| Refuse heights that no order has given up | The abandoned side of a fork lies below the kept block, and has no known top |
| Have each pointer carry a quorum's signature | About 500 bytes on the parent chain for each frame, and a wait for the attestation |
| Demand the lost block's certificate | The usual reason for an order is that no node has those blocks. A rollup that still had its frames would then halt for good |

**What cannot be decided.** A writer can restore a pointer that was never issued. The same writer could have had a true pointer for those bytes.

**Cost.** One more request and slot for each lost frame, and one more lookup for each read of it. A pointer that a copy alone had mended gets 503 after the upgrade, until it is restored. It never gets other bytes.
