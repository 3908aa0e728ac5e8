# A follower cannot learn that very slow validators wait

- **Bug:** 12981
- **State:** fixed
- **Found by:** a model that tested the fix of 10909 in the simulator
- **Tests:** `TestAChainThatCommitsOnSlowDisksSendsNoClientAway`

**How it showed.** Each vote took the validators' disks 4 s, and a height over 20 s. Followers then sent clients away, 9 to 14 times for 90 posts, in two runs of four. Validators sent none away. The real programs, whose votes took 2 s, did not show it.

**Cause.** A follower waits beyond 20 s only on the signed word of a third of the validators, for which it asked after 12 s. The answer takes three passes of their loops, which can be more than the 8 s that were left. Traces showed three more ways to lose that word.

| Fix | Runs that fail |
|---|---|
| A follower that has posts asks after 4 s, and its request lasts 30 s | 2 of 8 |
| A validator's patience goes by its latest write, since the median needs a second one that ends too late | 2 of 20 |
| An answer counts for the follower's present tip, though that has moved since it asked. Heads count that come in parts, without a quorum | 0 of 30 |

**Wrong guess.** That validators would have to answer beside their loops.

**Cost.** In a height of over 4 s, followers that have posts make one read-index request a second, 8 s sooner than before. A validator whose last write was slow gives a height 16 such writes more, also if that was one hiccup. It does so only while it hears a quorum. Disks that are slower still can outlast the 16 s that an answer now has.
