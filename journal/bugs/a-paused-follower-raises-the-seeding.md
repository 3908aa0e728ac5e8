# A paused follower raises the seeding

- **Bug:** 9400
- **State:** open
- **Found by:** a model that read the changed tests
- **Tests:** `TestFollowersGetOverAPauseOfOne`

**How it shows.** In the 9 s after one of ten followers pauses, the busiest of three validators sends 0.72 copies of the blocks. The test allows 0.70. Before `64985c6b` it sent 0.63.

**Cause.** It is not known. We guessed that the paused follower catches up from that validator, and were wrong: it got no more from there than the others did. The three send 1.9 copies together, so nearly every slice leaves a validator twice. The limit of two copies for each validator holds, and the other followers lag by 0.1 s at most.

The test excuses up to 0.75 copies, and nothing else.

**Why it stays.** At `77f044cd` the test's own run gave 0.64. No change was aimed at it, and one run does not show that the cause has gone.
