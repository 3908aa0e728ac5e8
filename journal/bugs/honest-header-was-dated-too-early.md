# After a long outage an honest proposer sealed an invalid header

- **Bug:** 72
- **State:** fixed
- **Found by:** an independent review of suspected faults
- **Tests:** `TestAHeaderIsDatedForThePartsThatItKeeps`

**How it showed.** After over a minute without a quorum, the first round was lost in 16 of 40 seeds.

**Cause.** The proposer dated its header as a full block, and then left out the parts whose signatures had ended. A block with room is due later.

**Fix.** It dates the header again for the parts that it keeps, and no longer names posts that it had spread ahead if their signatures have ended.

**Cost.** None.
