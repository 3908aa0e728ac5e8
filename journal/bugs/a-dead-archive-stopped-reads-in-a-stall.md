# In a stall, a dead archive counted against a client's majority

- **Bug:** 376
- **State:** fixed
- **Found by:** an independent attack on the fix of [bug 311](a-given-up-block-confirmed-a-post.md), with real processes
- **Tests:** `TestInAStallADeadArchiveDoesNotCountAgainstTheMajority`

**How it showed.** The chain had lost its quorum. A client had three nodes, of which one was dead, and an archive that was down. `barge get` of a place exited with 5. Without `--archive` it succeeded.

**Cause.** In a stall more than half of the nodes must give their last block, and the archive was counted among them.

**Fix.** More than half of `Config.Nodes` are enough too. The archive still has its time to show a later era.

**Cost.** An archive that stays silent no longer keeps a client from believing most of its other nodes. That is what is left of bug 311 for a client without it.
