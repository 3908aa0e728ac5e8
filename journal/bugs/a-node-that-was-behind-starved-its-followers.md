# A node that was behind starved its followers while the registry changed

- **Bug:** 381
- **State:** fixed
- **Found by:** a tester who attacked a fix of bug 78
- **Tests:** `TestANodeThatLacksALaterRegistryStillServesTheBlocksThatItHas`

**How it showed.** A follower caught up over a slow link while the operator made one change to the registry after another. A second one, which could reach only the first, stood still for over 30 s at a time, and for good once the first had lost its upstream.

**Cause.** [A fix of bug 78](a-node-that-catches-up-admits-a-revoked-follower.md) withheld all blocks from followers until the node had the registry of its highest known commit. That moved on faster than it could be fetched.

**Fix.** That fix was undone.

**Cost.** A node that had never seen a revocation served that follower again, until a third fix of bug 78 decided by the block.
