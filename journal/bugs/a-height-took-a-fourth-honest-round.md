# A height took a fourth honest round

- **Bug:** 12908
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestAHeightOnATimelyNetworkTakesThreeHonestRoundsAtMost`

**How it shows.** In seed 272541986, among seven validators on slow links, height 4 took the rounds 0, 1, 70 and 71 of honest proposers on a timely network. Round 70 was a skip. `e22d41e2` does the same.

**Cause.** It is not traced. It looks like [7762](a-late-loss-notice-costs-a-round.md).
