# Dealing two heights ahead

2027-01-10

## The problem

Among 520 nodes the chain carried about 45 MB/s on links of 114, and a height took 0.57 s in the mean, where its hops take 0.36. We suspected that validators wait for one dealer, which began only at its parent's seal.

`BenchmarkCapacity -capacity-heights` showed two kinds of height, among 15 validators and 5 followers at 60 MB/s. Sizes are scaled up to the whole load, and times are from the seal.

| Block | The dealer's last shard arrives | Half prevote | The height | It waits for |
|---|---|---|---|---|
| 30 to 36 MB, after a short parent | 0.32 to 0.45 s | 0.48 to 0.58 | 0.66 to 0.77 | Its dealer |
| 9 to 16 MB, although there is a backlog | 0.11 to 0.14 | 0.13 to 0.22 | 0.32 to 0.41 | Nothing: too little had reached the proposer |

So the suspicion was half right. The other half is in [capacity.md](capacity.md).

**The roofline.** A dealer sends 1.49 bytes for each. If it has one height for that, and seeds 0.6 for followers, the chain ends at 114 / (1.49 + 0.6) = 55 MB/s. With two heights it ends at 85, which is above what the relays' links allow.

## What was built

**A turn deals its given posts as they are fetched, from its grandparent's seal on** (`57178ee8`). Those were offered to no other turn, and the order of proposers is fixed by then, so every validator can check the label and relay at once. Small posts, records, manifests and documents still wait for the parent's seal. Only chains that seal at once do this.

**Validators write such rows as their height opens** (`4a5d660e`). They used to wait for the parts, which the proposer signs after its own write, so a height paid for two writes in a row. Nothing is signed sooner than before.

| Simulated, 15 validators, with and without | MB/s saved | The median height | Small posts' mean |
|---|---|---|---|
| Dealing early, at 60 MB/s, seeds 1 and 2 | 50.5, 50.6 against 45.1, 49.6 | 0.44, 0.47 against 0.48, 0.54 | 0.83, 0.94 against 0.90, 0.96 |
| The same beside a draft of the later changes to giving, seed 1 | 61.9 against 59.3 | 0.40 against 0.49 | 0.80 against 0.88 |
| That at 75 MB/s | 58.9 against 61.6 | 0.41 against 0.51 | 0.78 against 0.87 |
| Dealing early, at 30 MB/s | All | 0.39 against 0.40 | 0.65 against 0.67 |
| Writing at the opening, at 45 MB/s with `-capacity-disk 250`, seeds 1 and 2 | All | 0.44, 0.44 against 0.52, 0.48 | 0.75, 0.77 against 0.83, 0.82 |

Over real TCP, `c4a0327b` ran in turn with itself with both switched off, on one quiet machine with 32 cores. It had 15 validators and 5 followers, a quarter of the links and blocks, `--block-interval 500ms` and `--load 15`.

| | Off | On |
|---|---|---|
| The median height | 0.45, 0.43, 0.42 | 0.39, 0.37, 0.39 |
| Half prevote | 0.20, 0.21, 0.22 | 0.17, 0.16, 0.19 |
| Small posts' mean; p99 | 0.79, 0.80, 0.78; 1.26, 1.45, 1.33 | 0.71, 0.72, 0.72; 1.26, 1.36, 1.15 |
| Payloads' mean | 4.0, 4.1, 4.2 | 5.2, 4.1, 3.8 |
| MB/s saved | 13.4, 13.9, 14.0 | 13.7, 12.8, 13.8 |
| A validator's bytes received for each | 1.29, 1.36, 1.34 | 1.45, 1.39, 1.37 |

**So heights are shorter, and by itself that saved no more bytes.** Gateways then still gave many pieces twice, which bounded the rate.

On saturated links of 100 Mbit/s (`TestSaturatedLinksCarryFewCopies -full 20 -full-mbit 100 -full-seconds 20`, two seeds) it first gained nothing: 49.7 and 49.2 blobs a second against 49.4 and 49.0. **It cost 2.4 to 3 times the drops,** and validators received 1.21 and 1.28 as shards in place of 1.14 and 1.10, mostly in loans.

Among 520 nodes, with all the changes of that day, the median height took 0.43 s at 60 MB/s and 0.44 at 75.

## Duplicates and liars

A post that two turns in a row are given may be dealt by both, and the second block skips it. While followers copied late pieces to all their gateways, that was 7 to 8% of the bytes. Three things limit it.

- A turn deals early no post that is in any row which it holds.
- It waits for its grandparent's seal, and so knows what that block takes.
- While blocks skip more than a sixteenth of a turn each, every proposer waits for its parent's seal, as before. One block can bring that about for twelve heights, so lying proposers can take the gain away, and no more.

A liar who times its gifts to two turns had 28% of the bytes sent twice without the last rule, and 20% with it. Three cruder liars got 4 to 15%: one turn usually sees the other's rows first.

A lying proposer gets no more bytes relayed than before, only a height sooner, and of those only an honest turn's worth. They leave after the shards of earlier heights.

## What lost, and wrong guesses

| Idea | What happened |
|---|---|
| Deal the last small row at the parent's polka, and seal only what has left (`e8327a3c`, reverted) | A height fell from 0.38 to 0.33 s. But a post that missed the earlier cut waited a height more, and small posts' mean rose from 0.64 to 0.69 |
| Deal nothing early while heights are long and carry little (`f4c3b1ad`, reverted) | At 100 Mbit/s, after later changes to giving, drops fell from 1,160 and 1,414 to 609 and 238. But the rate fell from 52.7 and 52.1 to 48.5 and 49.8 |
| Begin a row's wait for loans only as its height opens. Or deal early one row at a time, and not while the downlink is full | Neither saved shards there: 1.25 and 1.23, and 1.24 and 1.22. They were drafts, and are not in the history |
| A large region's three dealers show its followers nothing (`d57d1fa1`, reverted) | Simulated with 13 of 26 validators and 34 followers in one region, 30 of them slow, at 72 MB/s: the latest prevotes on that region's blocks came after 0.45 and 1.11 s, against 0.72 and 0.63. The others sent more slices, and 53.5 and 56.8 MB/s were saved against 59.9 and 56.0 |
| The seal waits for the disk | The store writes 1 GB/s here, so a turn takes 30 ms, and that is hidden behind the last row's two hops. It shows only on slower disks |
| 0.14 s pass between the parent's commit and the seal | That was a mean less a median. The median is 0.01 s on one machine, and 0.05 among 520. One height in five to twenty lingers for 0.25 s, for late gifts |
| Deal to 85 relays in place of 119 | Not built. With two heights the dealer's link does not bind. And neighbours would all lack the same shards, so none could [lend](borrowing.md) |
| Rows that have not left ride on to the next block | Not built. A label names its height and its proposer, so another turn would have to adopt them |
| Write rows before their height opens | Not built. A commit forgets all that is staged, and a rebuild relies on that |

## What stands in the way

- **A dealer whose uplink is full.** Among 520 nodes at 75 MB/s, the median prevote came over 0.5 s after the seal at four of 74 heights. All four proposers were in one region, where the validators that we looked at sent 100 to 116 MB/s, against about 90 elsewhere. One had dealt most of its block 1.2 s before the seal. We think that they were seeding followers that lagged, but the records do not count bytes by kind.
- **The proposer's own write** still comes before its parts and its seal. On disks of 250 MB/s a height takes 0.44 s, against 0.38 to 0.39 without a limit.
- **A turn fetches 28 MiB ahead,** and few bytes come after that. At a height of 0.38 s that ends at 77 MB/s. It follows `block_bytes`, so we left it alone: with `-capacity-full`, 20 validators and 75 MB/s offered, blocks of 80 MiB saved 65.5 and those of 64 MiB saved 64.5, one run each. With 15 validators and 90 offered they saved 64.4 and 59.5. Among 520 nodes at 75 MB/s most blocks had 30 to 32 MB, so larger ones should be tried there.
- **The last small row takes two hops,** so a height takes four, or 0.33 to 0.37 s from the seal to the decision.
