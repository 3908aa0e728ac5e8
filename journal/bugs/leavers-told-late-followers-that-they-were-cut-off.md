# Leaving validators told late followers that they were cut off

- **Bug:** 1220
- **State:** fixed
- **Found by:** `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts`, under the race detector
- **Tests:** `TestAFollowerThatIsLateAtABoundaryRefusesNoPost`

**How it showed.** A follower answered a post with 503, and said that it was cut off, just as all validators were replaced. That run's log was not kept.
The simulator shows the same in 6 of 16 seeds once followers get the last block late, and in none of 8 while they are on time.

**Cause.** A replica that has just started gives its own clients 2.5 s, but says "cut off" in its heartbeats until it hears a quorum. At a boundary every leaving validator starts a new replica, and has yet to reach a new validator.
A follower that still lacks the last block has those leavers as its only sources. When all its sources say that they are cut off, it refuses posts at once.

**Fix.** A replica whose predecessor heard a quorum to its end tells its followers what it tells its clients. For those 2.5 s it says only that it may be losing its quorum. No seed of the 16 fails now.

**A wrong guess.** We had thought that the follower knew no new validator's address. That test's 64 heights take 16 s, and a network with 25 times as many blocks a second refused no post.
