# What the worst known liars cost

2027-01-08. This goes on from [liars-turns.md](liars-turns.md). No wait of a small block has changed since, so these figures show no gain over that entry. All are simulated.

## The searches

Both began from the saved attacks, without delays, and climbed on `turns` in games of 30 heights.

- 3,996 games among 10 found `slow-junk`. Much of its score came from a seating that gave the liars half of the heights. So the goal now counts their time for each turn that is theirs by lot.
- 3,866 games among 7, without blobs, found `split-votes`, whose empty turns take 1.57 s there. Among 120 it does less harm than its parent `dragged-votes`.

These were short, and networks under 16 have no rota. Worse tactics may exist, and no genome aims at the rota or at the estimate of slowness.

## The first 1,000 posts

The p99 in seconds of seeds 1, 2 and 3, from `TestMeasure -eager` with 39 liars of 120. No run left a post unsaved.

| The liars | Their mean turn | `b930fe78` | Now | Target |
|---|---|---|---|---|
| `slow-junk`, with `-registered` | 1.2 to 1.4 s | not run | **16.0**, 8.8, 6.5 | 10 |
| `dragged-votes`, whose blocks are empty | 1.35 s | 14.3, 18.2, 25.2 | **11.9, 8.3, 8.2** | 10, and 4 |
| `held-commits` | 1.6 s | not run | 3.3, **10.1**, 5.8 | 10 |
| `split-votes`, empty | 1.2 s | not run | **9.6, 5.9, 7.0** | 4 |
| `just-in-time`, which only seals late and empty | 0.91 s | 20.1, 14.9, 14.1 | **6.3, 4.4, 6.6** | 4 |

The first three rows are of `17df6296`, and the others of builds from the half hour before. For `b930fe78` we added the eager pace and the trigger `sent open` to its adversary, and left out the false skip, which it has no rows for.
These tactics are timed for the new waits, so they flatter the old version. Its own worst took 31 to 120 s.
With junk and no registered shares the p99 has no bound: see [fair-commons.md](fair-commons.md).

## The long run

Six hours among 120 would take about six hours of a core, and were not run. These are of `dragged-votes`, with seed 1. The target is 2 s.

| Validators | Simulated | Posts | p50 | p99 | p99 after the first 1,000 |
|---|---|---|---|---|---|
| 120 | 15 minutes | 2,680 | 1.5 | **8.1** | 4.8 |
| 40 | 58 minutes | 10,555 | 1.4 | **3.6** | 3.6 |

## The bottlenecks

**The rota needs two laps to learn.** In seed 1 the p99 of `dragged-votes` was 12.5 s over the first 100 s, 9.0 over the next, and 3.1 over the rest. Seed 2 had 11.1, 4.6 and 2.6, and began with eight liars in a row.
By our reading the second lap is poorly spaced because liars whose turns came late in the first are on too few ballots.

**A turn that cannot be punished lasts 1.1 to 1.4 s.** With perfect spacing that still leaves a p99 of 3 s or more, so 2 s is out of reach while liars keep their turns.

## What we weighed, and did not build

| Option | Why not |
|---|---|
| End a round sooner once its proposer has sealed twice, and complain of it | `dragged-votes` does seal twice. But one honest nil prevote splits the votes as well, and leaves no proof |
| A stand-in for each empty block | Six tiny blobs evade it |
| Three turns a lap for everybody, with known proposers between the unknown ones | It is the one option that would help the first lap and change no share. But it needs each turn judged within a few headers, and in a run of liars those are theirs. It would also change the order of stored chains |
| Drop the ballots that disagree with most | It helps only the second lap, and changes that order too |
| Fetch two heights ahead under a backlog | In seed 1's first 23 turns, the liars' took 13.9 s and the honest ones 4.6 s. It might save one of those seconds |

## Killed validators

Runs with killed validators seemed to lose more rounds since the rota. We drove package `proposers` alone, killed a third at a random height, and took the mean of 300 runs. Each mean is good to about 0.1.

| Rounds lost | 10 of 31 | 39 of 120 |
|---|---|---|
| By lot, with the order fixed two heights ahead, as at `b930fe78` | 2.2 | 2.2 |
| By lot, three heights ahead | 2.7 | 2.7 |
| With the rota, three heights ahead | 2.6 | 3.0 |

**So most of it is the longer lag,** which lets proposers fetch ahead: the dead keep their turns for six heights in place of five. In `TestKilledValidatorsCostOnlyTheirOwnRoundsOfAFewHeights`, four seeds lost 1, 3, 1 and 5 rounds, and none of a live proposer.
A header with a miss could silence at once those whom it omits. That would save about 0.6 rounds for each such failure, which is too little for a change of the order.

## A frozen proposer

`TestAFrozenProposerCostsLittle -tidewater-seconds 340 -freeze-every 10s` at `0afe5bef`, with 30 validators, gave a p99 of **1.51, 1.56** and 1.38 s, and a longest gap of **1.54, 1.57** and 1.45 s. The target is 1.5 s for both.

We traced seed 2. Round 1 begins 0.44 to 0.48 s after a freeze, so one at the end of an idle second leaves such a gap.
The slowest posts are bursts that are dealt only when round 1 begins, and then take 0.46 to 0.76 s to be decided. The worst, at 2.6 s, lost two rounds in three heights to one freeze. Other bursts took 1.6 s with no freeze at all.

The next proposer could deal as soon as it has given up, which would save about 0.11 s. But a liar could hide its seal from that one validator. It would spend its round's allowance at the relays, and could not then deal the locked block.
