# A flood at many followers throttles them, and holds up posts within their shares

- **Bug:** 13200
- **State:** fixed
- **Found by:** a model that ran [the sweep](../sweep.md)
- **Tests:** `TestTenTimesTheCapacity`, `TestFollowersThatKeepToTheirCreditNeverWaitAndShareTheSurplus`, `TestAFollowerGetsCreditAmidLiars`, `TestLiarsThatAskForCreditGetNoMoreThanTheSurplus`, `TestEachNamespaceMayOverdrawForPostsWithinItsShare`, `TestAFollowerSendsAGatewayLittleMoreThanItHasRead`

**How it showed.** In the simulator, with default blocks, four validators and 40 followers, clients posted ten times what the chain carries for 20 s. Honest followers waited for their budgets 12,000 to 15,000 times, with their heartbeats behind their posts. Of a rollup's 20 posts within its share, up to 9 were passed over by more than three blocks, one by 80, and the longest waited 41 s. One follower with tiny posts was throttled too.

**Cause.** Each follower hands its gateways four blocks' worth, and all followers share one surplus of 1.45 MB and 8 ms a second. No follower can know how much of that is left. The fix of [10802](a-flood-at-a-follower-holds-up-posts-within-their-shares.md) guessed it from how fast it was read, only on wide chains, and by posts alone. It could learn of a shortage only by being throttled.

**Fix.** A gateway pays for posts before they are sent (`budget/posts.go`). A post asks for credit, the gateway moves some of the surplus to that follower, and answers with all the credit that it has. While the surplus is short, the answer waits. So the flood waits in the pool, and the session stays clear. That replaces the count of unread posts.

- Before any answer a follower may send a 64th of the full surplus: two full blobs or seven tiny ones with default blocks.
- Advances stop when the surplus is three quarters full. Frames that have arrived may take it down to half, as before.
- Each namespace may overdraw by four such amounts, with posts that its bucket pays for.

| With default blocks, the steady pace and a dead validator | Waits for a budget | Posts of 20 passed over | The longest wait |
|---|---|---|---|
| Before | 12,604 | 3 | 29.0 s |
| Credit, drawn by the rule for frames, with an eighth to spare | 3,565 | 0 | 3.8 s |
| Advances counted apart, and stopped at three quarters | 1,265 | 0 | 3.3 s |
| And no overdraft for what only a ledger pays for | 0 | 0 | 2.3 s |

**Wrong guesses.** That the rest came from posts which overshoot their credit. Counting showed a registered flood: each follower saw the same unused ledger, and took all that it had for within the share. And that one count of usage would do: the followers that had drawn least then took the surplus below the level at which the others' frames are read.

**Not built.** An overdraft for each key would be exact, but liars would get it too, at about 1 MB a key.

**Cost.** Two more numbers on the wire, and an answer to about each full blob with default blocks. A burst in the commons through an idle follower waits one round trip to its gateway after its second full blob. Liars get no more in the long run, but can save up credit, by calculation about 60 MB among all of them.

**What is left.** [13211](a-floods-first-seconds-can-throttle-a-follower.md).
