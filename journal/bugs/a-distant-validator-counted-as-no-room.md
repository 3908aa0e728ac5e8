# One nearly full disk and a distant validator made the chain refuse posts

- **Bug:** 6850
- **State:** fixed
- **Found by:** a model that tested the fixes of charters and full disks
- **Tests:** `TestAValidatorThatMissesAFewBlocksIsStillRoomForPosts`

**How it showed.** Three validators were near each other and one was far. One near disk was nearly full, and 510 of 608 posts got 503.

**Cause.** The fix of bug 6052 did not count a validator that three headers had not heard. Three quick blocks take less than a round trip to a distant one.

**Fix.** The silence must also have lasted two intervals and two seconds.

**Cost.** The guard notices a validator that cannot vote that much later.
