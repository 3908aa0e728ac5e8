# What is left of the commons while liars flood it?

2027-01-08. This goes on from [slots.md](slots.md) and [liars-turns.md](liars-turns.md).

## The problem

The adversary's `late-junk` fills the liars' own blocks with junk, and floods the commons. Some unregistered honest posts then waited for minutes ([bug 1060](bugs/liars-took-two-parts-of-the-commons.md)).
We split the waits by sequencer. Among 40 validators the four busiest waited 139 to 268 s, and a light one's burst 20 s.

## The floor

The chain has six slots a second, and the commons is divided equally among the nodes that ask. With 39 flooders an equal part is about 0.11 blobs a second, and Tidewater's busiest sequencer posts 0.7.
No order can save all its posts, since each liar could post exactly as it does. That is what registered shares are for. What an order can do is to give no liar more than that part, and to serve at once whoever stays under it. Neither held.

## The options

A model with no network drove package `order` for 400 blocks, with Tidewater's posts and three seeds. From block 60 the liars always had posts waiting, and filled every third block.
The figures are the p50, p90 and p99 of the wait in seconds, from block 120 on. With two liars they cover all sequencers, and otherwise all but the nine busiest.

| | 2 liars | 13 | 39 |
|---|---|---|---|
| As it was | 1.3, 54, 102 | 1.2, 18.5, 47 | 11.5, 71, 148 |
| A proposer is charged for unsigned blobs | 0.9, 4.0, 16 | 0.9, 7.6, 23 | 4.3, 51, 133 |
| Service fades only once an author has had 12 blobs | 1.2, 62, 114 | 0.8, 1.8, 13 | 1.0, 52, 135 |
| Both, with 6 blobs | 0.9, 3.9, 14 | 0.8, 2.0, 11 | 0.9, 23, 71 |
| **Both, with 12** | 0.9, 3.9, 12 | 0.8, 1.8, 2.8 | 0.8, 6.9, 57 |

The price is in the flood's first minute, when the flooders have had nothing yet: with 13 of them the p99 is 28 s, and 24 s with the charge alone. It was 37 s.

Two more fell on paper:

- **A longer half-life.** One new flooder would then shut a steady user out until it had caught up with that user's whole past.
- **Taking no posts that a validator hands over,** which is how `late-junk` floods. It would beat that genome and no other, since a liar can offer the same junk to the proposers itself.

## In the adversary's games

`TestMeasure -genome testdata/open/late-junk.json -eager`, with everybody in the commons. For `b930fe78` we added the eager pace and the trigger `sent open` to its adversary.

| | `b930fe78` | Before | After |
|---|---|---|---|
| 7 validators, 600 posts: p99 of seeds 1 to 3 | 23, 20 and 46 unsaved | 202, 270, 125 s | 27, 13, 12 s |
| 13 validators | 8, 67 and 68 unsaved | 113, 126, 234 s | 74, 68, **303** s |
| 40 validators, 400 posts, seed 1: p50; unsaved after five minutes | 23.0 s; 21 | 6.2 s; 35 | 4.1 s; 13 |
| There, the longest wait of sequencers 9 to 26 | not measured | 20.5 s | 5.8 s |

Among 13 and 40 the busiest nodes ask for more than an equal part, and the p99 is theirs. We did not trace why one seed among 13 got worse. Slots that light users now get sooner come from the busiest too.

**Wide chains keep the old fading.** With the new one there, `TestSaturatedLinksCarryFewCopies` failed, at 1.61 copies against its limit of 1.5. It has 1.48 with the charge alone, and had 1.22.
That says little: the test counts only five blocks, with the shards of lost rounds, and of seeds 2 to 9 it failed four before these changes and four with both.
`TestBlocksStayAsSmallAsTheLinksNeedWhateverTheGenesisAllows` is as noisy. It counts nine blocks, and four builds gave it ratios from 0.86 to 1.13, against its limit of 0.9. Its first blocks are too large for the links, and still lose rounds after its warm-up.
