# A follower whose blocks come late holds a backlog back

- **Bug:** 198
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post, with a backlog at twelve followers
- **Tests:** `TestNoPostOfABacklogAtManyFollowersIsPassedOver`, `TestALateFollowerHandsOverABlocksWorthMoreForEachThatItLacks`

**How it showed.** In the simulator, with 4 validators and 12 followers on limited links, on 3 of 32 runs. Two to four posts of some 300 were passed over four times, and none more often.

**Cause.** One run was traced. A follower hands over only its foremost four blocks' worth, and the next when it sees those committed. This one also held other followers' posts, and was some blocks behind the chain while the backlog drained, so it kept a post for 10 s.

**Fix.** It hands over a block's worth more for each block that a standby's heartbeat shows and that it lacks, up to eight, since each of those may have taken as much.
On the seeds 1 to 32 no post is now passed over more than twice, and on 29 none at all. Before, that was four times, and 19.

**Cost.** A late follower can have three times as much at its standbys, and a lying standby can make any follower send so much. Each post still goes to each standby once.
