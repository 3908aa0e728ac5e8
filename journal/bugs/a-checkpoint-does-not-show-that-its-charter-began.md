# A checkpoint does not show that its newest charter has begun

- **Bug:** 761
- **State:** fixed
- **Found by:** a review of the charters against their design
- **Tests:** `TestACheckpointRetiresTheQuorumBeforeItsNewestCharter`, `TestACheckpointShowsThatItsCharterHasBegunUntilAnOrderTakesThatBack`

**How it showed.** As [760](a-retired-quorum-testified-past-a-checkpoint.md), but with one replacement. `Latest` returned block 63 of 69. By the code, a new node with that checkpoint also starts under the earlier charter. That was not tried.

**Cause.** A link is signed 64 heights before its charter governs, and a checkpoint holds only links.

**Fix.** A checkpoint also holds one commit of its newest charter, in the file `beginning`. Verifying it retires the charter before, for testimonies and for the choice of a node's first replica. An order that keeps no block of the new charter takes it back. See [retired keys](../retired-keys.md).
