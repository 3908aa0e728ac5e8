# Far validators counted as silent on a quick chain

- **Bug:** 1310
- **State:** fixed
- **Found by:** Harbor's benchmark, in which both followers of one region waited 70 ms longer in some runs
- **Tests:** `TestAFarValidatorIsHeardWhileItsVoteOnAYoungBlockMayBeOnItsWay`

**Cause.** A header listed as heard only those whose votes on its parent had arrived. With a block every 0.3 s, the farthest region's often had not, three times in a row. Its followers then replaced their healthy gateways by far ones for 30 s.

**Fix.** Where blocks are sealed at once, a far validator's vote on the block before also counts while the parent is under 0.52 s old, if its session is open. Chains with under 256 blobs a block are unchanged, and we have not looked for it there.
