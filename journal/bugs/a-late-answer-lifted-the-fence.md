# A late answer let a validator sign twice

- **Bug:** 110
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestALateAnswerFromFurtherOnLiftsNoFence`

**How it showed.** A validator on an old disk began to vote at height 4. An answer then came from one that was at height 7, and it prevoted a second time in round 1.

**Cause.** An answer names rounds of its sender's last two heights only, so this one seemed to have had no part in height 4. Its commit was heeded only until voting began.

**Fix.** An answer's commit names every round up to round 0 of the height above it.

**Cost.** None.
