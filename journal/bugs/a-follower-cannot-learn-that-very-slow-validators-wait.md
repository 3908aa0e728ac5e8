# A follower cannot learn that very slow validators wait

- **Bug:** 12981
- **State:** open
- **Found by:** a model that tested the fix of 10909 in the simulator
- **Tests:** `TestAChainThatCommitsOnSlowDisksSendsNoClientAway`

**How it showed.** Each vote took the validators' disks 4 s, and a height over 20 s. Followers then sent clients away, 9 to 14 times for 90 posts, in two runs of four. Validators sent none away. The real programs, whose votes took 2 s, did not show it.

**Cause.** A follower waits beyond 20 s only on the signed word of a third of the validators, for which it asks after 12 s. The answer takes three passes of their loops, which can be more than the 8 s that are left.

**Tried.** Letting that request last 30 s in place of 5 was not enough. To ask sooner would have every follower do so in each long height.

**What a fix needs.** Validators would have to answer such requests beside their loops.
