# A follower behind a slow one stopped asking for commits

- **Bug:** 13060
- **State:** fixed
- **Found by:** the simulator, in `TestASlowFollowerAnswersPostsRepeatsAndReadsAtOnce` under shifts 2, 5, 7 and 13
- **Tests:** `TestAFollowerBehindASlowOneGetsEachHeaderABlockLater`

**How it showed.** A follower's only peer was another follower, whose blocks came 12 s late. That peer passed each certificate on at once, but the first follower's reads waited up to 12 s for it.

**Cause.** A header becomes the head only once some store has its block. A peer's heartbeat shows that, and so does the next certificate. The slow peer had no such block to report, and the follower asked for nothing while it waited for that report.

**Fix.** After 250 ms without the report, it asks for the next commit. The waits are now 0.2 to 1.2 s, at one block a second.

**Cost.** Such a follower's head stays one block behind. A field in which the slow peer passes the report on would end that, and was not built. A follower that reaches a validator never waits so long, and sends nothing more.
