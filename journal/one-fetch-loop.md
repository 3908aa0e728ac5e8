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
