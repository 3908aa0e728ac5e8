# A checkpoint does not show that its newest charter has begun

- **Bug:** 761
- **State:** open
- **Found by:** a review of the charters against their design
- **Tests:** `TestACheckpointRetiresTheQuorumBeforeItsNewestCharter`
- **Known issue:** A checkpoint shows that its newest charter was announced, and not that it has begun. So a quorum of the keys of the charter before can tell a client that hears no honest node that the chain ends before the change.

**How it showed.** As [760](a-retired-quorum-testified-past-a-checkpoint.md), but with one replacement. `Latest` returned block 63 of 69. By the code, a new node with that checkpoint also starts under the earlier charter. That was not tried.

**Cause.** A link is signed 64 heights before its charter governs, and a checkpoint holds only links.

**A fix, untried.** Keep one commit of the newest charter in the checkpoint. Verifying it moves `Genesis.CharterInForce`, which the fix of 760 goes by. A node would have to choose its first replica by that too, and an order must take it back.
