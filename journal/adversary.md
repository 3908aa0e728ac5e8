# An adversary that searches

2027-01-05. Every review of consensus had found a stall that 200,000 seeds had passed. The simulator's liars act at random times,
and a scripted attack finds only what its author thought of. So we built [liars that search](../internal/lab/adversary/README.md).

All figures are from a machine that was heavily overloaded, so searches are counted in games. A game among 13 takes about 6 ms of a core.

## How it is built

**Liars without replicas.** The simulator's liars are honest replicas whose messages are rewritten, so they can say little that an honest one would not say at that moment.
These have no replica: one mind watches all traffic and forges each message. The honest validators run on `sim.Arena`, which shares the simulator's clock and disk but has none of its faults,
and has five regions and bandwidth in their place.

**Rules, not schedules.** A list of timed messages would fit one size and one run. A rule names a trigger, an offset that may be one of the protocol's timeouts, a move, and an audience by role and threshold.

**Stepping stones.** Most attacks need several rules, none of which costs a round by itself. So the search keeps the best genome for each pair of successive rounds that it has ever seen, in outline
(who proposed, how many prevoted, knew the polka, locked), and breeds from all of them. It starts from liars that do nothing, and no attack is in its first generation.

| Tried | Result |
|---|---|
| Rounds lost as the only score | No masked polka in 50,000 games among 13, nor in 58,000 among 10. Attacks that repeat in every round took over |
| A fraction for each round that ends with honest validators unaware of the highest lock, which is what the paper's proof forbids; rules that did nothing dropped; the liars silenced from round 2 | The masked polka after 14,000 games among 16. These changed together, so we do not know which mattered most |
| A new store for each validator in each game | 47% of the time went to opening Pebble. Games now end at the first decision, and reuse stores that were never written: 18% |
| A search on one seed | Its masked polka lost 9 rounds there, and at most 1 on other seeds or among 120. Going on with three seeds gave one that works on all three |
| Saving the genome alone | Five of seven saved attacks did little or no harm in the test's games, even on the code where they were found. A file now names the game that found it |

We knew the earlier attacks while we chose the genes and that fraction. Finding them again shows that the search can combine its rules, not that the rules can express every attack.

## The known attacks, found again

| Attack | Code | Found after | Harm | Control |
|---|---|---|---|---|
| `masked-polka`: a later polka without its header hides a lock | `5e04108` | 14,000 games among 16, then 33,000 among 31 | 9 honest rounds among 31. Among 120, two seeds of three committed nothing in five minutes | At most 1 round once the latest *usable* polka is kept |
| `framing`: blobs for one proposer alone | `5e04108` | 900 games among 10 | Liars built 24 of 30 blocks. A sibling built 61.5% among 120 | |
| `polka-hidden-in-every-round`: the first halt of [bugs.md](bugs.md#one-liar-could-halt-the-chain) | The fixes of both halts taken out | 33,000 games among 4 | 27 honest rounds, and then a commit: not a halt for good | None lost with either fix in |
| `lock-as-the-round-ends`: [the second](bugs.md#three-more-ways-to-hide-a-lock) | Its fixes taken out | 2,300 games among 13 | 4 honest rounds. The halt for good needs unequal power, which the search lacks | None lost with them in |

For the last two we first mended `polka-before-prevote` in the scratch copy, since it would have hidden them.

## What it found that nobody had

At `5e04108`:

- **`polka-before-prevote`**, in 5,000 games, with one rule. A validator that is shown a polka before it has prevoted skips its prevote. If the liars then keep theirs back, the others never see a polka.
  Among 120 that lost 5 honest rounds on an idle chain. With posts one height took 14, and 773 of 1,000 posts were not saved.
- **`lock-behind-a-silent-liar`.** A late lock was shown only to the next proposer. If that is a silent liar, its round ends quickly, and the honest proposers after it know nothing: 3 rounds among 10.
- **`early-nil-prevotes`.** The liars' votes complete a quorum early, so the wait for prevotes runs out while far validators are still fetching blobs.

On the core of `756d150`, or its draft, searches without the moves about blobs lost no honest round in 86,000 games among 7 and 29,000 among 4.
Among 31, 8,600 such games lost two, in rounds with a full block of honest posts. These were still open there; [polls](availability.md), and later [a new way for posts](way-of-a-post.md), have since mended all but the first:

- **`open/wasted-turns`.** A liar drags its round out and lets it fail with one lock. The next proposer proposes that header again, which names nobody as missed. Each such turn took about 3 s, and was never punished.
  The next header [now marks it](progress.md#wrong-guesses), but each liar still gets one such turn in 480 heights.
- **`junk-for-each-proposer`** and **`framing-with-commits`.** Blobs for the proposer alone still lose 6 honest rounds among 13 and 31. A validator asks one peer at a time, counts every prevoter as a holder,
  liars and nil voters too, and the proposer stops answering once it has spread shards, which lying relays drop.
- **`withheld-shards`.** The same slow fetch loses a round on honest blobs, when liars merely relay nothing.
- **`nil-votes`**, which we put together by hand from those findings. The liars propose empty blocks, relay nothing and vote nil at once. One late honest validator then fails the round, and its proposer is marked.

`TestMeasure`, with 39 liars of 120 (32.5%), 1,000 posts and one seed. A post that is unsaved five minutes after the last was sent waits for ever.

| Liars | Core | Most honest rounds | Liars' blocks | p50 | p99 | Ideal p99 |
|---|---|---|---|---|---|---|
| Silent | `5e04108` | 1 | 0% | 0.93 s | 3.09 s | 2.28 s |
| Silent | new | 1 | 0% | 0.93 s | 2.75 s | 2.28 s |
| `nil-votes` | `5e04108` | 5 | 64.8% | 67 s | 140 unsaved | 171 s |
| `nil-votes` | new | 5 | 63.9% | 59 s | 126 unsaved | 138 s |
| `wasted-turns` | new | 2 | 15.0% | 27 s | 74 unsaved | 5.08 s |

The seeds had missed all of these because their liars act at random times, and a run passes if the chain merely gets there within 90 s.
No game made honest validators disagree or sign twice.

## Against the proposer's way

2027-01-05. Once only the proposer spread blobs, the adversary got moves for every part that a liar can play in that. An independent review read the new code, wrote each suspicion down as a genome or a unit test, and then searched from those.

| Attack | Harm | What changed |
|---|---|---|
| `stripes-on-demand`: any validator could ask for a blob in stripes, which go to the honest validators of the region that it claims | Among 120, one request from each liar in a round cost honest proposers their rounds | Only a coming proposer gets stripes |
| `stripes-for-a-lying-proposer`: the liars hand every validator a post, all claim one region, and ask in their own turns | Among 120, 7.1 blocks' worth of bytes a round at that region's validators, and 92,267 honest messages over their budgets in 25 heights | An origin has a budget for each region, and beyond it sends whole blobs: 2.1 blocks a round, and none over a budget |
| `stolen-offers`: liars copy waiting offers, claim to have pushed them, and never deliver. Origins were asked one after another | A p99 of 44.8 s among 31, over 60 posts | The first request goes to the earliest origin, and later ones go to several by lot: 3.51 s over 1,000 posts, against 2.55 s without the offers |
| `old-batches`: batches in the commons with a false age | A p99 of 11.9 s among 31, over 300 posts | A batch goes first less often, and the commons overtakes no registered post that has waited half a block |
| A forged batch that does not fit what is left of a block was never checked, and kept its namespace's tokens | A post within its share lost its slot | Whatever takes a token is checked |
| That check sorted the queue again for each offer that was dated ahead | 235 ms for a plan, instead of 2 | Two sorts at most |
| A writer offers an old batch and a new post with one blob in common | Every honest proposer's seal had the wrong signature for it, and was invalid | The seal takes a signature for which the blob is no repeat |
| A lying proposer relays a blob, leaves it out, and offers it to the next | The next took it to be everywhere, after the commit had swept it away | Only rounds of the same height count |

None of these came from the search. The last four were shown by unit tests, two of them because the arena has no cost of computing and no game lasts a retry window.
The searches began from the saved attacks, without delays, and found no lost honest round and no breach of agreement: 15,649 games of three heights among 10 for `rounds`, and 3,240 among 13 for `wait`.
The best for `wait` lets four liars in a row drag out their rounds. It also delivered copied posts late, which by hand became `late-deliveries`: a p99 of 3.96 s among 31 over 300 posts, against 2.32 s without.

Three more searches lost no honest round either: 6,568 games among 16 for `rounds` with a flood, 4,375 among 16 for `wait` with liars that build nothing, and 1,816 among 22 for `budget`, with a limit on each region's stripes in place.
The last found a lying proposer that deals shards to just enough validators, so that one gets 4.5 blocks' worth a round in shards and repairs. It also favoured headers that show few validators as heard.
Among 120 those add little to the liars' share: `nil-votes` with `"deaf"`, 1,000 posts and seeds 1 to 3 gave 33.1%, 31.5% and 30.9%, and a p99 of 13.91, 8.57 and 18.22 s against ideals of 8.51, 6.09 and 9.51 s.

**The arena misled us twice.** With one queue for each link, five of sixteen saved attacks lost honest rounds among 120, because answers to liars held up the shards behind them. With links that sessions share equally, as TCP does, one was left.
In that one the liars show a commit to half of the validators. The others hear the next proposer first and all sync from it, and the arena had let it answer them at once. With the node's own pacing it loses no round.
Both failures show how little room a proposer's uplink has, and neither has been tried on real links.

**Two planted bugs that it missed.** With repair by pieces taken out, the lying proposers' attacks among 31 did no harm, since whole blobs came in time. With no cap on the commons' age, `old-batches` stayed within its test's 3 s.

## Against giving up on a throttled proposer

A validator gives up early on a proposer that is over its budget, and leaves such a validator out of `heard`. Liars choose where they are over it, so they can make the honest validators disagree about both.
The arena at first throttled nobody. It now has the move `overspend`, which costs the liars nothing: their messages still arrive at once.

Two searches of 150 s among 10 validators, without the moves that carry blobs, began from five genomes that use it. In 40,983 games on `rounds` no honest round was lost, and in 3,223 on `share` the best built no more blocks than they had turns.
No finding kept the move once it was shrunk. These searches were short, so the hand-written `throttled-at-some.json` is saved as a start for longer ones.

## Figures from when origins spread blobs

Each row is one run of 1,000 posts with seed 1. "Before" is `5e04108`, which has the rounds and the blob rules of `d4fbc82`. "After" is a draft of `df06090` with the same rules for blobs.

| The liars | Code | Honest rounds | Their blocks | p50 | p99 | Ideal p99 |
|---|---|---|---|---|---|---|
| Propose empty blocks, drop shards and vote nil at once (`nil-votes`) | Before | 5 | 64.8% | 67 s | 140 unsaved | 171 s |
| | After | 2 | 32.6% | 3.34 s | **9.81 s** | 6.70 s |
| Drag out their own rounds (`open/wasted-turns`) | After | 1 | 1.2% | 3.08 s | **10.86 s** | 2.28 s |
| Drop shards and propose late (`withheld-shards`) | After | 1 | 0% | 1.21 s | 3.64 s | 2.28 s |
| Hand each proposer alone a block of blobs, and answer its polls falsely | After | 2 | 1.2% | 1.19 s | 3.06 s | 2.45 s |

The sequencers now sign their posts, in namespaces with shares (`-registered`). With `-flood` the liars also spread 12 blobs a second, offer 12 more without their bytes, and each pull 12 a second from every honest validator.
**The rounds stay within the target. The p99 is missed in every flood, and `framing` misses the share of blocks over its first 40.**

Each row is one run of `33d1773` with seed 1. A flood is slow to simulate, so these runs are short. They are mostly the start, when no liar has been put last yet, and cannot be compared with the rows above.
Every post in them was saved. With 300 posts, the floods of `nil-votes` and `framing` had not ended after 27 minutes, twice what the others took, so some of their posts may wait far longer.

| The liars | Posts | Flood | Honest rounds | Their blocks | p50 | p99 | Ideal p99 |
|---|---|---|---|---|---|---|---|
| `withheld-shards` | 300 | No | 1 | 0% | 1.27 s | 3.73 s | 2.01 s |
| | 300 | Yes | 1 | 0% | 2.85 s | **18.76 s** | 2.01 s |
| | 300 | Yes, with the relays' budget (see below) | 1 | 0% | 1.95 s | **5.46 s** | 2.01 s |
| `open/wasted-turns` | 300 | No | 2 | 7.1% | 6.21 s | **20.76 s** | 2.96 s |
| | 300 | Yes | 1 | 6.0% | 9.52 s | **25.71 s** | 2.19 s |
| `nil-votes` | 100 | No | 2 | 24.1% | 3.66 s | **9.22 s** | 5.13 s |
| | 100 | Yes | 2 | 23.3% | 6.86 s | **15.02 s** | 5.13 s |
| `framing`, which commits junk | 300 | No | 1 | 34.0% | 4.94 s | 17.01 s | 15.68 s |
| | 100 | No | 1 | **50.0%** | 11.36 s | 17.07 s | 16.13 s |
| | 100 | Yes | 2 | **42.9%** | 17.32 s | **21.98 s** | 13.58 s |

The simulator's blobs are small, so [the relays' budget](uplink.md#pulls-and-relays), which counts bytes, never applies in these runs, and a flood can fill a relay's uplink as it could not a real one's.
The third row multiplies the bytes in `Spreader.relay` by 32 to make up for that. The same patch left the p99 of the other three attacks as it was, over 100 posts.
Among 31 validators pulls alone no longer add to the p99 of `withheld-shards`: 3.37 s with and without them, where before `c85d7e6` the p50 was 85 s.

The last long search found no height that took more than two honest rounds, and no breach of agreement. It played 36,372 games among 4 validators, 44,321 among 7, 18,196 among 13 and 4,257 among 31,
for 6 to 11 minutes each on two cores, on the protocol of `1a74a25` (among 7, of `477c0ea`). Those among 7 and 31 began from the saved attacks. The one round that was lost is the one that withheld blobs cost before validators turn cautious.
A search for the liars' share among 7, with no delays, reached 13 of 30 blocks for 2 liars. Its replay among 120 had not ended after 20 minutes, so we do not know whether that is more than a lucky seating.
