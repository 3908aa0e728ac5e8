# A faulty upstream filled the disks of its followers

- **Bug:** 25
- **State:** fixed
- **Found by:** an independent review of storage and catching up
- **Tests:** `TestAFollowerWritesNoBlobBeforeItsBlockIsCommitted`

**How it showed.** A validator showed its child streams of five rounds at each height. The whole tree below kept six times what full blocks take, for the whole window.

**Cause.** A follower takes the round from its upstream, and wrote the blobs of any stream as they came. The commit made them part of a segment that stays.

**Fix.** A follower signs nothing, so it writes blobs only as it commits their block.

**Cost.** The write and its fsync now come after the decision, so a follower commits later by that much. Not measured. Its children do not wait for it.
