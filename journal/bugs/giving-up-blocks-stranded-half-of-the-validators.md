# Giving up blocks stranded half of the validators

- **Bug:** 213
- **State:** fixed
- **Found by:** a tester who ran the case of bug 36 again, with a follower that really lacks a block
- **Tests:** `TestBlocksCanBeGivenUpAfterSomeValidatorsHaveJumped`

**How it showed.** The backups were older than the window. Two validators of four jumped to the blocks that a follower had, and the follower's last five were then given up as the runbook says. The other two stayed at their backups' height, and the chain halted.

**Cause.** A node jumps only to a block whose parent a certified tip shows to have expired. The tip that had shown it was among the blocks that were given up, and the blocks below were on no disk.

**Fix.** The procedure now has such a node get a copy of the store that has the most blocks. A tester who followed that step found that it picked the damaged follower's, so the store of a node that cannot supply its blocks is moved away first. The test follows both steps, and halts without the copy. The node is unchanged: if it jumped without that proof, a liar could make it skip blocks that have not expired.

**Cost.** The operator copies a store, of up to a window's blobs, to each such node. Since [bug 249](no-new-node-could-join-after-blocks-were-given-up.md) a setting replaces that copy.
