# Slow fsyncs stopped all posts

- **Bug:** 8301
- **State:** fixed
- **Found by:** a model that tested gray failures over real TCP
- **Tests:** `TestPostsAreSavedWhileDisksAreSlow`, `TestHowSlownessFollowsTheDiskWithoutACommit`, `TestANodeThatWaitsForItsDiskIsSilentOnlyOnceItsSlownessIsNoExcuse`

**How it showed.** With every validator's fsync at 1 s, an empty block came about once a minute, in round 11. No post was saved.

**Cause.** The replica waits for its fsyncs, so the others gave a proposer up before it could seal. Timeouts grew by 25 ms a round, and slowness rose only after three commits.

**Fix.**

- Each validator times its votes and its small commits. Twice the median of the last three is its least message delay. That needs no commit and no peer's word, so a Byzantine node cannot raise it. Everybody waits long enough for the honest proposer with the fastest disk.
- A slow validator allows a header as much more age, and dates its own for when it will leave. Without the second rule, one slow validator that the quorum needed wasted each of its turns in the simulator: the others refused its headers as old.
- While the loop waits, the node repeats its heartbeat to its followers, for as many seconds as its slowness. Validators get no repeats, so those with fast disks still pass over a slow proposer at once.
- The simulator's fsyncs take time, and one seed in sixteen slows some disks.

Doubling the timeouts with each failed round was turned down without a trial. It would also lengthen the waits after every partition and every row of Byzantine proposers.

Seven validators and five followers over real TCP, with seven small posts a second, one run each:

| Each fsync | A block every | Median wait | Posts saved when the run ended |
|---|---|---|---|
| 1 s | 12 s | 17 s | 538 of 603, in 90 s |
| 2 s | 22 s | 37 s | 798 of 988, in 140 s |
| 4 s | 36 to 49 s | over 60 s | 364 of 933, in 140 s |

The first row is from before the repeated heartbeats. With them it was 20 s and 473 of 619, and at 2 s a run without them gave 34 s. So they have shown no gain in the wait, and may cost some.

With fast disks and a validator killed, the longest wait was 0.9 and 1.0 s, both before and after the change.

**Cost.** Nothing changes while an fsync takes under 62 ms. Beyond that, a validator waits longer for a dead proposer too. A height still takes about eleven fsyncs in a row. From 2 s on it outlasts a node's patience, so clients get 503 and must retry. At 4 s it takes most of a signature's minute, and slower disks were not tried. Only fewer fsyncs in a row would move that limit.
