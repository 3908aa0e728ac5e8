# A quorum that lacked the order went on with the era's blocks, and lost a confirmed blob

- **Bug:** 265
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 220
- **Tests:** `TestAQuorumThatSeesAnOrderWhichItLacksCommitsNothing`

**How it showed.** Long after an order, all four validators were restored from backups from before it, settings included. They caught up from a follower, voted in era 0 on top of the era's blocks, and gave receipts. Given the order again, they were told to move their stores away, and those blobs were gone.

**Cause.** Since the fix of bug 220 an era has no last height. A validator without the order stopped only if a peer recalled its signature above the chain, and after such a restore nobody does.

**Fix.** A validator does not vote while the highest commit that it knows is of an order that it lacks. Its status already named that order, and now also says `voting: false`.

**Cost.** None: such a validator's votes never counted.
