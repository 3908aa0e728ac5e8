# An adversary that searches

2027-01-05. Every review of consensus had found a stall that 200,000 seeds had passed. The simulator's liars act at random times,
and a scripted attack finds only what its author thought of. So we built [liars that search](../docs/testing.md#the-adversary).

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
Among 31, 8,600 such games lost two, in rounds with a full block of honest posts. These were still open there; [polls](availability.md) have since mended all but the first:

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
