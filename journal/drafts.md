# Two drafts of the way from a post to a block

## The problem

At `6060c07`, validators that flood stop the chain, and once a minute's outage left it slow for 200 s. Two answers were built as working drafts on top of that commit.
Both are in the history and neither is in the tree.

| Draft | Commit | Idea |
|---|---|---|
| Origin | `0deaaa4` | The origin still spreads a blob, and every validator keeps a queue. That way is mended, and each key's messages and reconnections are limited |
| Proposer | `8aef6f2` | Origins offer posts to the coming proposers, who have the only queue and alone spread blobs. Repair is by shard. Each key is limited likewise |

Single runs favoured the proposer, but [the first comparison](stream.md#the-trade-offs-both-ways) had found that way 0.2 s slower. So we ran both three times.

## What we found

**Healthy, the drafts cannot be told apart. Under a flood and after an outage, the proposer's has the lower mean in every pair of runs.**

| Three runs each, in seconds | `6060c07`, one run | Origin | Proposer |
|---|---|---|---|
| Healthy: mean above ideal | 0.41 | 0.39, 0.42, 0.37 | 0.42, 0.46, 0.36 |
| 39 validators flood and stay: the same | not run | 2.14, 2.09, 1.60 | **1.52, 1.49, 1.28** |
| After an outage: until waits are normal | not within 75 s | over 65, 61, over 65 | **50, 54, 55** |
| After an outage: bytes received for each one committed | 25 | 8.2, 6.5, 7.2 | **2.3, 2.3, 2.3** |

The first comparison was of healthy networks of 35 validators, and its proposer was built quickly and not tuned. It tried neither a flood nor a backlog, and those are what separate the two ways.

Neither draft is good enough. Under the flood the proposer's p99 is 2.6 to 3.6 s above its healthy one, where we want 1 s, and its CPU is a little more than doubled.
After the outage it loses rounds, takes over 50 s where we want 20, and makes some posts wait 22 to 34 s longer than the outage lasted.

## How it was measured

120 validators ran on one-core VMs in five regions, with Tidewater's round trips, 100 Mbit/s and MTU 1500. In each region, four followers and their sequencers shared a two-core VM with 400 Mbit/s.
Two such networks, A and B, ran side by side on separate VMs. The drafts ran at the same time with the same seed, and swapped networks from one seed to the next.
Each build is its commit with the changes to `barge bench` of `bf7c524`, so each is flooded by its own flooder. Every machine ran:

```
barge bench --dir net --host NAME --start-at TIME --out run --signed --seed N FLAGS
```

- **These VMs pay for their network with their one core.** They were fully busy at about 50 Mbit/s each way, when the node itself used a sixth of the core. Bytes therefore cost more than on real machines. Their processors also differ by up to a factor of two.
- **Each p99 rests on under 500 posts,** so it is among the five worst. Trust the means.
- Seven VMs were lost late in the series. "Missing" counts the honest nodes that left no record, either because they were down or because they were lost before it was copied. The report fails such a run for that reason. No run had a wrong answer.
- CPU is in milliseconds a block, and "received" is bytes for each byte of committed blobs. Both are means over the honest validators.

## Healthy

`--duration 90s --drain 8s`. Every post was saved at its first attempt, no round was lost, and no slot was left empty while a post waited.

| Build | Seed, network | Posts | Mean | Above ideal | p50 | p99 | Above ideal | Seal to commit p50 / p99 | CPU | Received | Missing |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `6060c07` | 1 A | 294 | 1.08 | 0.41 | 1.03 | 2.23 | 0.30 | 0.30 / 0.50 | 84 | 2.31 | 1 |
| Origin | 1 A | 294 | 1.14 | 0.39 | 1.11 | 2.61 | 0.47 | 0.29 / 0.48 | 81 | 2.21 | |
| Origin | 2 B | 302 | 1.14 | 0.42 | 1.11 | 2.24 | 0.34 | 0.29 / 0.49 | 82 | 2.21 | |
| Origin | 3 A | 291 | 1.12 | 0.37 | 1.07 | 2.18 | 0.28 | 0.28 / 0.46 | 78 | 2.18 | |
| Proposer | 1 B | 294 | 1.06 | 0.42 | 0.99 | 2.31 | 0.39 | 0.27 / 0.37 | 81 | 2.24 | |
| Proposer | 2 A | 302 | 1.13 | 0.46 | 1.07 | 2.06 | 0.33 | 0.29 / 0.48 | 85 | 2.24 | |
| Proposer | 3 B | 291 | 1.12 | 0.36 | 1.08 | 2.05 | 0.39 | 0.28 / 0.47 | 83 | 2.24 | 1 |
| `6060c07`, eager | 1 B | 294 | 0.80 | | 0.74 | 2.18 | | 0.30 / 0.56 | 70 | 2.41 | 6 |

The drafts were not run at the eager pace.

## Flooded by 39 validators

`--duration 90s --drain 15s --flooding-validators 39 --flooders-stay`. Both drafts keep out a key that reconnects, so a flooder that stays is the harder test. Every post was saved at its first attempt.

| Build | Seed, network | Posts | Mean | Above ideal | p99 | Empty slots | Blobs a second | Lost rounds | CPU | Received | Missing |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Origin | 1 B | 294 | 2.79 | 2.14 | 6.50 | 72 | 3.98 | 10 | 217 | 3.30 | |
| Origin | 2 A | 302 | 2.87 | 2.09 | 5.74 | 29 | 4.44 | 10 | 219 | 3.02 | |
| Origin | 3 B | 291 | 2.35 | 1.60 | 4.38 | 28 | 4.22 | 7 | 206 | 3.07 | 1 |
| Proposer | 1 A | 294 | 2.19 | 1.52 | 5.88 | 0 | 5.86 | 8 | 190 | 2.91 | |
| Proposer | 2 B | 302 | 2.15 | 1.49 | 4.69 | 0 | 5.83 | 3 | 180 | 2.96 | |
| Proposer | 3 A | 291 | 2.03 | 1.28 | 4.75 | 0 | 5.95 | 7 | 172 | 2.84 | |

With the proposer's draft, the time from seal to commit doubles to 0.55 s, and in the first run a post queued for 1.3 s where the ideal is 0.66 s. Most of its slowest posts were due within seconds of a lost round. Large and small namespaces waited alike.

One short pair of runs had flooders that reconnect (`--duration 40s`, seed 1, 122 posts, 38 flooders each):

- The proposer's draft saved every post, with a mean of 0.91 s above ideal and a p99 of 3.23 s. It lost three rounds.
- `6060c07` saved none, and once went 31 s without a block. Five of its honest validators were missing, though, so its quorum needed flooders' votes. The run agrees with an earlier one that saved 22 of 355, but is not clean evidence by itself.

## After a minute without a quorum

`--duration 140s --drain 15s --outage 60s --outage-at 5s`, which freezes 40 validators. Both drafts saved every post. The load ends 75 s after the heal, so the run can show normal waits only if they return within 65 s.

| Build | Seed, network | Posts | First commit | Lost rounds | Waits normal after | Mean | Longest wait | Empty slots | CPU | Received | Missing |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Origin | 1 A | 455 | 0.7 | 9 | over 65 | 31.6 | 104 | 54 | 173 | 8.17 | |
| Origin | 2 B | 442 | 1.7 | 6 | 61 | 33.1 | 106 | 28 | 141 | 6.54 | |
| Origin | 3 A | 466 | 2.4 | 4 | over 65 | 32.2 | 105 | 42 | 157 | 7.20 | 1 |
| Proposer | 1 B | 455 | 1.8 | 1 | 50 | 24.3 | 94 | 8 | 124 | 2.34 | |
| Proposer | 2 A | 442 | 1.1 | 4 | 54 | 25.7 | 83 | 20 | 118 | 2.34 | |
| Proposer | 3 B | 466 | 0.4 | 1 | 55 | 22.8 | 82 | 14 | 131 | 2.28 | 6 |

A backlog of 180 blobs drains at three a second, so about 50 s is what a chain gets that makes up only a few of its lost slots.

## Why `6060c07` stays slow after an outage

The slow run had 400 followers and about a tenth of its machines gone, and we guessed that one of the two was the cause. **Neither is needed.** We varied them separately, with seed 1 and one run each.
The unsigned runs have no `--signed`, and `--duration 105s`. The 400 followers shared 130 VMs.

| Posts | Followers | Validators killed | Blocks in the 40 s after the heal | Their blobs | Unsaved at the end | Received | Missing |
|---|---|---|---|---|---|---|---|
| Signed | 20 | 0 | 16 | 64 | 272 of 455 | 25.4 | |
| Signed | 20 | 12 | 18 | 93 | 270 of 455 | 24.2 | |
| Unsigned | 20 | 0 | 29 | 144 | 127 of 354 | 11.0 | 1 |
| Unsigned | 20 | 12 | 38 | 198 | 70 of 354 | 7.9 | |
| Unsigned | 400 | 0 | 27 | 114 | 172 of 346 | 12.5 | 1 validator and 19 followers |
| *The origin's draft, signed* | 20 | 0 | 43, 37, 38 | 234, 195, 204 | 0 | 6.5 to 8.2 | |
| *The proposer's draft, signed* | 20 | 0 | 49, 48, 52 | 286, 268, 296 | 0 | 2.3 | |

**The cause is the backlog itself, because being late makes more work.** These are a validator's counters in the first row's run and in the drafts' first runs, from 25 to 40 s after the heal:

| In 15 s | `6060c07` | Origin | Proposer |
|---|---|---|---|
| Megabytes committed | 3.6 | 10.8 | 12.3 |
| Megabytes received | 96 | 88 | 27 |
| Blobs pulled | 311 | 64 | 0.03 |
| Spreads begun, by all validators together | 550 | 460 | 107 |
| Seconds for which the machine was busy | 14.8 | 14.4 | 9.3 |

Blobs that are late are spread again and pulled again. That fills the machines, a round then takes 2.5 s, and more blobs are late. With signed posts the chain saved about two blobs a second while three arrived, and the backlog was still growing when the run ended.
The origin's draft pulls less, but fills the machines too. Only the proposer's keeps the bytes in proportion to what is committed.

Killing validators did no harm in either pair. The followers may do a little, but the difference is smaller than that between the two other unsigned runs.
Signed posts make it worse, with two to four times as many spreads. A sequencer signs each retry anew, which may make it a new post to the validators, and the signed backlog also grew deeper, to 260 blobs against 150. We did not test which of these matters.

An earlier run of 140 nodes had recovered in 55 s, and none of these did. They differ at least in their VMs and in their driver, and we do not know which difference decides.

A node that judges an `order.json` trusts no draft's date that is over an hour after the kept block's.
