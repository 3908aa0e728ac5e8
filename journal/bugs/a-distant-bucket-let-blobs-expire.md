# A distant bucket let blobs expire, unarchived or unmended

- **Bug:** 8250
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchiveKeepsUpAtADistantStore`, `TestAFillAtADistantStoreOutrunsTheWindow`, `TestADistantStoreIsReadBackWhileTheNodesCanMendIt`, `TestAStartChecksSeveralSegmentsOfADistantStoreAtOnce`, `TestABacklogDoesNotMakePutsTimeOutAtASlowStore`, `TestAWindowFollowsItsServer`

**How it showed.** With a bucket that takes 100 ms, a proxy archived about 250 blobs a second, and the rest expired. Its sweep was too slow to read the window back three times, so objects that the bucket had lost expired too.

**Cause.** Each worker had a fixed number of requests under way: 32 puts, 8 gets, and one segment. No put began while headers were saved. The bucket's client kept 16 idle connections.

**Fix.** Package `flow` has one window for all of them. It counts bytes, doubles with each quick round trip and halves with each slow one. It never goes below the old numbers, because a proxy that is short of CPU sees slow requests too.
A request is slow if it takes three times as long as the quickest. New blobs get at least a second and gaps half of one, so on a full link they displace the sweep.
The next blocks' blobs are put during a save. Checks, fills and searches take several segments at once.

**Options.**

- A larger constant. 512 full blobs at once would all time out on a link of under 6 MB/s.
- The readers' rule, which allows as many bytes as arrived in the last 1.5 s. It forgets the speed in each pause, and would keep 1.5 s of checks queued before each reader. It was not built.
- Three seconds as the limit for new blobs. At a store that took one put at a time, a put then waited for 6.0 s, too near the timeout of 10 s. The limit is two.

**Measured.** One run each, on three cores that the node, the proxy and a mock bucket in Python shared. Requests took 100 ms, and blobs had 2 kB.

| | Before | After |
|---|---|---|
| 400 blobs a second for 75 s, with a retention of 20 s | 10,675 of 30,000 lost | none lost |
| The same for 45 s, with the proxy on one core beside four busy loops | 3,270 of 18,000 lost | none lost |
| Filling 12,000 blobs, with the proxy's start | 156 a second | 978 |
| Reading them back, with the start | at most 80, by its constant | 1,879 |

**Cost.** A worker holds up to 32 MiB of blobs, where it held 4, and up to 512 connections to the bucket. The first run above opened 713, against 518. On a full link the sweep may keep a second of requests queued.

**Worse when starved.** With the proxy on one core beside sixteen busy loops, 600 blobs a second and a bucket that takes 5 ms, both builds fall far behind. The old one stored 229, 204 and 199 a second, and the new one 98, 115 and 182. The machine was overloaded, and the new build had other changes too.
At most 54 requests were open, against 40, so the window had not shrunk. Each put cost more CPU. The cause has not been found, but [packs](../packs.md) have since removed those puts.

**What is left.** All of a proxy's callers together have 128 reads at the store, and one call has 64.
