# Every node was unready at a charter's boundary

- **Bug:** 2807
- **State:** fixed
- **Found by:** a model that checked a record of requests
- **Tests:** `TestEveryNodeStaysLiveAtABoundary`

**How it showed.** When any charter began on a healthy chain, all nodes failed `/readyz` at once, for up to a block interval, as "just started".

**Cause.** The new replica began as after a restart, and knew of no commit.

**A first fix** carried only the time of the last commit over. Nodes were then unready because each new replica surveys the store for lost blocks, which takes longer the more it holds.

**Fix.** We went through all of a replica's state.

| State | At a boundary |
|---|---|
| The time of the last commit, and the run of live blocks by which posts are dated | Inherited |
| Whether it hears a quorum ([1220](leavers-told-late-followers-that-they-were-cut-off.md)) | Inherited for 2.5 s |
| Rations ([3201](a-light-client-was-refused-at-a-boundary.md)), and the shares' ledgers | Inherited |
| That the store has been surveyed | Inherited. The survey runs again for the new syncer, and keeps nobody waiting |
| Waiting posts and fresh reads | Given to the new replica, as before |
| Followers' posts, peers' heights, full disks and the follower trees | Stated again by each peer when its session is renewed |
| Votes, streams, reputations, the stretch of timeouts and proofs of floods | Dropped. They go by the old validators, or by the old limits |

**Cost.** None that we know.
