# A height took a fourth honest round

- **Bug:** 12908
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestAHeightOnATimelyNetworkTakesThreeHonestRoundsAtMost`

**How it shows.** In seed 272541986, among seven validators on slow links, height 4 took the rounds 0, 1, 70 and 71 of honest proposers on a timely network. Round 70 was a skip. `e22d41e2` does the same.

**Cause.** It is that of [bug 7762](a-late-loss-notice-costs-a-round.md). Two validators had been recovered a second before. Round 0 failed, and the skip for the loss notices came 0.26 s into round 1, before that had a seal. The height took 1.3 s.

**Why it is open.** The skip is what lets such validators vote. To put it off until a round has ended would change the rules of the rounds, which guard against second signatures, to save under a second after a restore.
