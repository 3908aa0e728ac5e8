# Keeping liars' turns apart

2027-01-08. This goes on from [wasted-turns.md](wasted-turns.md).

## The problem

With 39 liars of 120, the p99 of the first 1,000 posts was 26 to 36 s if they wasted their turns, and 13 to 19 s if they sealed late and empty. The targets are 10 s and 4 s.
We timed every turn in the adversary's games. A late, empty turn took only 0.76 s, and honest blocks after it were full. The long waits came where a burst of posts met a stretch of turns that were mostly the liars'.

## The floor

An honest proposer whom liars hinder needs 5Δ from a call to its seal, 2Δ + S more after a block whose rows were kept from it, and 6Δ + 2S from its seal to the decision.
A liar can use all that and look the same. So an empty turn that nobody can punish lasts from 0.25 s, if it is prompt, to about 1.4 s. Shorter waits would lose honest rounds, and a stricter judge would let liars put honest validators last and take 48% of the turns.

So we changed the order. [A queue model](models/turns.py) gives the median p99 of 21 seeds, by the liars' turn and its seconds. "Junk" is a full block of their own blobs.

| Order | Empty 0.25 | Empty 0.8 | Empty 1.25 | Empty 1.6 | Fails 2.3 | Held 2.3 | Junk 0.4 | Their blocks, with junk |
|---|---|---|---|---|---|---|---|---|
| By lot | 1.9 | 4.7 | 8.3 | 11.8 | 9.9 | 12.9 | 9.1 | 33% |
| A full block earns one more turn | 1.8 | 3.9 | 6.2 | 8.3 | 8.1 | 9.7 | 11.6 | **40%** |
| Or up to four | 1.8 | 4.0 | 5.8 | 7.0 | 7.7 | 9.4 | 25.3 | **46%** |
| **Those seen to be slow never follow each other** | 1.5 | 3.3 | 6.1 | 7.6 | 9.9 | 14.9 | 7.0 | 32% |

Every rule that gives good proposers more turns can be earned by liars, and breaks the promise of a third of the slots. These fell on paper for the same reason:

- A small committee that admits few newcomers. A committee with many liars lasts longer too.
- Putting an accuser last together with the accused. A liar's block can slow its child, and so remove two honest validators.
- Judging by the headers' dates, which liars choose.

**Spacing changes nobody's share, so its evidence needs no proof.** If liars make honest validators look slow, every third turn is honest, and their runs are still short.

## What was built

- **A rota.** We first meant to draw lots within the two classes. But lots are known for ever, so a liar could choose the class in which it wins more often. One turn in each lap is exact, and shows every validator within one lap, where lots show 63%.
- **Stand-ins.** The first lap of an attack cannot be spaced. After a proved miss, recent proposers take every other turn for eight heights, and one always has round 1.
- **Shorter turns.** A post that has waited hurries the next height at once. A proposer that says it is behind gets only the time to pull the parent's rows. One that holds the last round's polka proposes it at once.

Liars that know the rota can still choose their class. That can merge two runs into one of about one and a half times the length. We did not play that.

## What each change gained

The p99 of 1,000 posts in the adversary's `TestMeasure` at the eager pace, one run for each figure. Each row has those above it.

| 40 validators, seed 1 | `wasted-turns` | `held-commits` | `late-and-empty` | `says-it-is-behind` |
|---|---|---|---|---|
| By lot | 4.1 | 12.0 | 8.5 | 11.0 |
| The rota, with the last three proposers for later rounds | 3.0 | 4.6 | 2.9 | 4.4 |

| 120 validators, `held-commits` | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| By lot | 26.3 | 36.0 | not run |
| That rota, and the earlier call | **92.8** | not run | not run |
| Stand-ins after a miss, none whose child was blamed; proposing again at once; small blocks' shards are no slowness | 3.7 | **32.4** | 7.4 |
| One stand-in a height, none that most others complain of; a lost round of an empty block is no slowness | 3.2 | 10.5 | 7.0 |

The changes within a row were not measured apart. Traces show that proposing again at once took that round from 0.6 to 0.22 s.

**Two wrong guesses.** We took the last proposers to be good. But these liars' blocks are committed, so they stood in for each other, four rounds running.
And we took the estimate of slowness to be safe from a third of the turns. With mute relays an honest full block takes over 500 ms too, so three slow heights in a row were common, and a liar's round grew from 1.25 to 2.5 s.

## Where it stands

120 validators and the first 1,000 posts, with seed 1 unless it says otherwise. No run lost an honest round or left a post unsaved.

| The liars | Their mean turn | Their blocks | p99 | Target |
|---|---|---|---|---|
| `held-commits`, seeds 1 to 3 | 1.6 s | 8 to 9% | 3.2, **10.5**, 7.0 s | 10 |
| `dragged-votes`, which the search bred against the new waits | 1.36 s | 32.7% | **11.9 s** | 10; its blocks are empty, so also 4 |
| `late-and-empty` | 0.74 s | 32.4% | **4.2 s** | 4 |
| `just-in-time`, model-written: the same 165 ms later, with false votes on who is slow | 0.91 s | 32.4% | **7.2 s** | 4 |
| `says-it-is-behind`, before the stand-ins. It now seals too late | 0.92 s | 0.1% | 3.2 s | 4 |

**The worst tactics still miss both targets.** `dragged-votes` splits the prevotes and completes the commit just before it would be blamed, so it keeps its turns for ever. That also rules out 2 s over six hours, which were not run.
The bottleneck is the turn that cannot be punished, beside honest blocks of six blobs. We have not looked at how much of each p99 is the first lap.

The search climbed on the new goal `turns`, in 4,634 games of 40 heights among 7, which have no rota. Its best, `late-junk`, commits full blocks of junk late, and floods the commons, which it shares equally with the honest posters.
**Among 120 that left 61 of 1,000 posts in the commons unsaved after five minutes,** with a median of 6.5 s. The rota does not help there. Among 40, with 400 posts:

| `late-junk`, p99 | By lot | Now |
|---|---|---|
| In the commons | 287 s | 27 unsaved |
| With registered shares | 7.2 s | 8.8 s |

A search for lost rounds found none in 5,421 games among 7. One for the liars' share, of only 284 games among 16, got no further than 17 blocks of 48, for 15 turns.

## A frozen proposer

Its floor is one heartbeat and Δ to notice, a crossing to agree, and an honest turn: about 0.8 s, beside a healthy p99 of 1.2 to 1.4 s in the simulator.
A trace showed 375 ms to give up, 140 ms for two nil votes, and then up to 270 ms in which the next proposer still fetched.
Heartbeats now come twice as often, the next proposer fetches from the first that is missed, and both nil votes go at once. We did not give up a Δ sooner, which would end the round of any proposer that stalls for 150 ms.

| `TestAFrozenProposerCostsLittle -tidewater-seconds 340 -freeze-every 10s`, 30 validators | p99, seeds 1 to 3 | Longest gap |
|---|---|---|
| Before | 1.55, 1.57, 1.55 s | 1.48, 1.44, 1.75 s |
| With all three, and the rota | 1.35, 1.37, **1.58** s | 1.40, 1.34, 1.44 s |

In a later round both nils go at once even before a quorum of opens. Seven flooders in a row had each cost two crossings, and a post in `TestFloodersWhoseTurnsFollowEachOtherDelayNoRegisteredPost` waited 2.84 s. It now waits 1.87 s.

With real processes (`barge bench --pace eager --seed 1 --signed --wan --validators 40 --followers 20 --duration 26s --proposer-fault freeze`, 98 posts, in turn on 32 cores) the longest waits were 0.84, 0.96 and 1.05 s, and 1.71, 1.02 and 1.29 s at `b930fe78`.
The means were 0.59, 0.57 and 0.66 s against 0.58, 0.57 and 0.62 s. Only one run of each lost a round, and the last pair had a busy host, so that shows little.

The simulator's slowest posts are bursts whose six blobs are dealt at the seal of round 1, and then take 400 to 470 ms to reach the voters.

## The healthy wait

In `TestTheWaitInFiveRegions` the mean is 0.68 s: 0.03 to a validator, 0.20 until the blob is dealt, 0.07 until the seal, 0.35 until the decision and 0.03 to the receipt. No wait of a round is in it.
An empty block is decided in 0.26 s, which is distance. The rest of those 0.35 is the shards' second hop, and most of the 0.20 is bursts that missed a seal and were fetched again.

## Both paces

The 2,000 seeds of the long run draw every fault, shortage and tactic at both paces, and a test now holds them to that. Most scripted tests name the steady pace.
We ran those of the simulator and the mesh once at the eager pace. Four failed: `TestTheChainGoesOnOnceLostBlocksAreGivenUp`, `TestLiarsCannotMakeARecoveryReleaseALockThatHonestPeersOffer`, `TestTheCountOfBlocksKeepsAShortWindowThroughAJump` and `TestARepeatThatJoinsAWaitingPostHasItsOwnWindow`. By our reading each expects a height or a moment of the steady pace.
