# A height skipped rounds twice

- **Bug:** 1164
- **State:** open
- **Found by:** the simulator, on seed 7000111 and in the longer storm of seed 7002557 at `eb700bd9`
- **Tests:** `TestAHeightWithSkippedRoundsTakesFewHonestOnes`

**How it shows.** On a timely network a height took rounds 67, 68, 135 and 136, all of honest proposers. It was then committed.

**Cause.** Not traced. Two of the four are skip rounds, which follow the loss of many signing records. It may be the check that is wrong to count those.
