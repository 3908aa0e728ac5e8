# A late answer from a validator with a new store let an old disk sign twice

- **Bug:** 150
- **State:** fixed
- **Found by:** a tester who attacked the fixes of recovery
- **Tests:** `TestALateAnswerFromANewStoreLiftsNoFence`

**How it showed.** A validator on an old disk was about to pass in a round in which it had prevoted. Another had gone on for three heights, and was started again with its `signing.log` and an empty store. Its answer lifted the fence, and the first prevoted a second time. Nobody lied.

**Cause.** A record speaks of two heights. For those below, the asker relied on the answer's commit, and a new store has none. So the answer seemed to say that its sender had no part in that round.

**Fix.** An answer always names the lower of its record's two heights, and counts as naming every round of the heights below that. Its sender can no longer sign there, so no quorum that needs it is lost.

**Cost.** None.
