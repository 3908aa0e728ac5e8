# One fetch loop, and one score

2027-01-08

## The problem

Package `catchup` had grown to 4,220 lines. A request had one of nine purposes, and each purpose had its own retries and its own way to pick a peer. A peer was five overlapping deadlines, and sync had 23 named durations.
A review counted these; no measurement showed a fault but bugs 449 and 455.

## Which test holds which promise

Tests without a package are in `catchup`.

| Promise | Tests |
|---|---|
| B2, B3: only whole, verified blocks, without a gap | The scripted world fails on any action that a store would refuse; `TestPeersThatSendFalsehoodsAreBanned`, `TestForgedHeadersAreNeverStored`, `TestARunWithoutCertificatesIsCrossedAndNoLiarChangesIt`; the simulator's seeds and `TestAValidatorFarBehindResumesFromTheRightAnchor`; the planted `unlinked-headers` |
| B5, W12: no jump inside the window; what an archive or keeper keeps | `TestAFalseClaimOfPruningIsNotBelieved`, `scout_test.go`, `reserve_test.go`; the planted `believed-pruned-claim`; `TestAnArchiveSkipsNothing` and `TestTwoKeepersRefillEachOther` in `test` |
| S7: every node catches up, whoever lies | `choice_test.go` (135 liars, eight tactics), `prompt_test.go`, `liars_test.go`, `bridge_test.go`; `TestSyncAtThePruningEdge`, `TestARegionReturns…` and `tight_test.go` in the simulator |
| W4, D2: damage is repaired from any peer | `repair_test.go`, `mender_test.go`; the replica's `repair_test.go` |
| W11, D3: an index is rebuilt | `descent_test.go`; `TestNodesThatAllRebuildGiveEachOtherTheirHeaders` in the simulator |
| E2: bounded memory | `TestHoldsBoundedBytesWhileTheNextBlockIsMissing`, `TestLargeBlocksComeOnceAndByRowsWithinTheWindow` |
| E3: sync leaves the link to votes | `server_test.go`; `TestFollowersThatSyncWithoutEndLeaveTheUplinkToTheChain` in the simulator |
| E4: a starved follower fetches after 150 ms | `TestTheNextHeightIsAskedForOnlyOnceLiveTrafficHasHadItsChance`, `TestAMissedHeightIsAskedOfASecondPeerSoon` |
| F2, F3: forks | The replica's `settled_test.go` |

## What replaced it

**The loop asks by peer, not by height.** The old code took a height and looked for a peer, so every job needed its own way past heights that nobody has. Now each peer is offered the lowest missing height that it may have, and the best offer wins.
Sharing within a region, the sweep of older blocks and the reserve turned out to be that same rule, with another set of heights.

| Before | Now |
|---|---|
| A reply went to the job that had asked | It is stored by its height |
| Repairs with turns and bisection; older blocks with sweeps | One backlog below the tip. Each peer has the set that it has been asked for in vain |
| A bridge found a certificate by doubling, and linked headers by itself | It uses the descent, from the newest commit. That fetches more headers, of blocks that the node needs anyway |
| A jump was an action of its own, and waited for the whole block at the edge | It is a bridge of no blocks, and needs only that block's header to begin |
| A reply with a large block was parked until its rows had come | Its height is missing in the form of rows |
| By word, by deeds, the race, the bench, doubt, lagging | Four standings and one score |
| 23 durations | 10 |

## Wrong guesses

- **The size.** We estimated 2,750 lines and wrote 3,735. Serving, checking and mending are 1,000 lines that no fetch loop touches, and each remaining rule answers a test of a promise. The review's estimate assumed that W12 would be relaxed, which was declined.
- **Expected time as the only rule.** Score times load sent requests to peers that answer in 980 ms whenever the one at 50 ms was busy, and the window then moved once a second: 272 of 420 blocks in 20 s. A peer that is four times slower than the best is now not asked.
- **Counting only failures for heights that are known to exist.** Among silent liars no height is known, so the node never drew a validator.
- **Changing between sharing and fetching alone at every slow trial.** Liars that are good once kept a region 6 blocks behind after 40 s. A node again stays alone while that is faster.
- **Resting 2 s for each peer between sweeps for a damaged block.** The peers' rests ran together, so a block that had become available waited 8 s.

## Figures

A region of 24 validators and 80 followers returns after 90 s, simulated, seed 1.

| Seconds until the validators vote; until all are at the tip | Before | One loop |
|---|---|---|
| No loss | 5.4; 8.3 | under 6; 8.6 |
| 1% loss | 7.9; 9.5 | 7.9; 9.3 |
| A quarter frozen | 7.0; 9.5 | 7.0; 9.4 |

### The last turn

After other changes the lossy return took 4.2 copies over the ocean, where 4 are allowed. A block that was 3 s late was fetched by all 24 validators. Now eight fetch it, and the rest 1.5 s later. No other variant was tried.

| With that | Validators; all | Copies over the ocean |
|---|---|---|
| 1% loss, seeds 1, 2 and 3 | 7.8; 9.9, 7.8; 11.2, 8.3; 10.7 | 3.4, 3.0, 3.4 |
| No loss | **5.9**; 8.0 | 1.06 |
| A quarter frozen | 6.6; 11.3 | 1.13 |

Seed 2 had taken 9.2 s with the old code. Without loss the validators are half a second slower than they were, and only 0.1 s within their limit. We did not find why. The frozen region's last follower is 2 s later.

### At Harbor's load

16 validators and 10 followers on a 32-core machine. Singapore, with three and two of them, is away for 10 s, so the target is 15 s. Each pair of rows ran in turn.

```
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --duration 27s --warmup 2s --drain 6s --cut singapore --outage 10s --outage-at 1s
```

| | The last validator votes, s | The last node is at the tip, s |
|---|---|---|
| One loop (30 s of load) | 7.1, 8.2, 7.6 | 9.1, 11.2, 10.8 |
| 24 requests at once in place of 12, also during a commit | 10.1, 7.6, 11.3 | **not within the run**, 10.8, **20.9** |
| One loop, `b42bcc43` | 8.6, 7.1, 8.8 | 12.9, 9.9, 9.4 |
| **12 requests, also during a commit;** returning validators serve large blocks to any follower; a reply that its frame cut short is no failure | 7.8, 8.0, 7.0 | 10.3, 9.7, 8.3 |

The guess that a deeper pipeline fills a long link was wrong. It probably overflows the downlink, which slows far connections most. Why a follower then took so long was not traced.
The last row's three changes were not measured apart, and their gain is within the spread. It ran with the mean size of blocks deciding what is large; the newest block's size does now.
In the second pair, every class of post met its limit after the heal: the p99 of small ones was 1.1 to 1.4 s. In the first, batches missed theirs once, at 2.6 s.

On separate machines, with 120 validators and before the last row, a region that was away for 15 s had its median node back after 9.8 s and **its last after 21.1 s, which misses 20**.

A follower on a link of 100 Mbit/s fetched 500 full blocks at 95% of it, in one run of `BenchmarkCatchUpFull`.
At 1 Gbit/s the runs above imply about 70 MB/s, **under 60% of the link**, where the target is 80%. Twelve requests of a row cannot do more across an ocean, and more at once did worse.

Two more runs, one each, on four cores of a busy machine:

- A validator of 120 fetched 50,000 small blocks in 42 s and 92 s of processor time, from three peers on the same cores. The chain had no quorum and one charter, so neither its first vote nor a change of charters was timed.
- One of four validators was wiped at Harbor's load. It jumped to the edge of the 30 s window within 3 s, went at 2.6 times the chain's pace, and lacked 11 blocks after 28 s, when the watch ended. Every post met A3 or A4.

The package has 3,802 lines, where a quarter less than at `b930fe78` would be 2,740.

## Why the package is not a quarter smaller

A second reading looked for 1,060 lines that could go with every test kept, and did not find them. The loop now has a type of its own, and three fixes have added lines, so there are 3,836. **The target of 2,740 is missed.**

| Job | Lines | What it keeps |
|---|---|---|
| The missing heights, the loop, the score, checking and progress | 1,532 | B2, B3, S7, E2 |
| Serving | 463 | E3 |
| Jumps, bridges, the reserve and rebuilds | 547 | B5, W11, W12 |
| Repairs, older blocks and the search for them | 713 | W4, D2, W12 |
| Sharing within a region | 353 | A region's return |
| Rows | 228 | Large blocks |

The last four only name heights for the one loop. Dropping the reserve, the search, the scout and sharing would save 670 lines, and break W12 and the limit on copies over the ocean. Moving the server to a package of its own would save none.
Bug 449 stays open too, since tests of W12 demand the very wait that S7 forbids.

Package `blobs` misses its target likewise, with 2,041 lines against 1,250: keeping and staging 477, dealing and relaying 501, sparing and borrowing 243, pulling and serving 488, stripes and detours 332.
Shards, stripes and pieces are one `wire.Fragment`, with one code and one `shard.Assembly`, but still three messages. They differ in who vouches for the root and who pays for the bytes. Merging them was not tried.
