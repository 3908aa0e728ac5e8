# Blobs that reach everybody in time

2027-01-05

Polls and caution have been removed. The proposer now spreads what it names, in a code for which the honest validators' shards are enough: see [the way of a post](way-of-a-post.md).

## The problem

A proposer named any queued blob that it had. An independent review had 39 silent liars hand blobs to the proposer alone, just as its block was due: 70 of 86 honest turns
failed, those proposers were put last, and the liars built 61% of the blocks. [The adversary](adversary.md) then found the siblings: blobs handed over heights ahead, relays that
drop honest shards, and holders that never answer. With a third silent, one honest validator that lacks one blob fails the round.
The seeds had missed it because their liars act at random times, and a failed round broke no check.

## What we chose

After a slow or failed round with blobs, a proposer names only what a quorum says it has.

**The proposer asks.** We first meant each validator to report its own queue unasked, and did not build that. A report is a promise to keep the blobs, so it must be bounded, and liars could
fill one validator's report with junk. Validators would also have had to agree on when to report. A poll has neither problem, and costs one more crossing.

**Always, or only after trouble?** We built both; `3b3c78e` always polls. Without faults, in five regions, one run each, on a busy machine:

| | p50 | p99 | Messages a block | CPU a block |
|---|---|---|---|---|
| Simulated, 30 validators, 616 posts: after trouble | 0.87 s | 2.72 s | 138 | 12.0 ms |
| always | 1.13 s | 2.72 s | 149 | 13.0 ms |
| `barge bench --wan`, 15 validators, 600 posts: after trouble | 0.96 s | 3.11 s | | 31.5 ms |
| always | 1.14 s | 3.13 s | | 33.9 ms |

The p99 of these runs is a burst's queue, and does not tell the two apart. We kept the first for its median. Its price is that liars can spoil one honest round in 300 heights.

**A shorter first caution.** On crowded cores the wait came out [0.1 to 0.2 s longer](past-runs.md#what-the-defences-cost) than before any of this, and we guessed that one slow round had turned polling on for the whole run.
A first caution now lasts 30 heights, and 300 only if the trouble comes back, which leaves liars the same rate on average. We ran both once, side by side, with 31 validators in five regions on three cores each, and froze
all nodes eight times for 0.85 s to cause slow rounds. The median was 1.19 s with 300 heights and 1.09 s with 30. The p99 was 9.1 and 15.1 s, both from the freezes, when both networks were cautious; we did not find why they differ.
Neither network polled before the freezes, so this shows what a caution costs, and not that it explains the longer wait.

**Pulling.** When 39 answers are false, 39 honest validators must pull six blobs each within half a second. With `false-haves` among 120, for 40 heights:

| | Honest rounds lost |
|---|---|
| Near and far holders together, three times as many every 100 ms | 15 |
| Neighbours every 50 ms, holders or not; far holders once a round trip; before the prevotes, any validator for a polled blob | 1, the one before anybody was cautious |

The first asked again before any far answer could have come, and the copies filled the links. Before the seal it also sent everybody to the proposer.

**Three rules went**, and no test missed them: asking the proposer on every fourth try, spreading a blob again after three requests, and relaying to the proposers first.

**A wrong guess.** We blamed polls for a p90 of 1.51 s with three slow links, and made a proposer whose own round had failed cautious only if it had been asked for a blob.
That did not help, and the figure was the same before there were polls, so the rule was not kept.

## Checks

- The test that hands blobs to the proposer alone loses 6 honest rounds in 20 heights among 31 at `5e04108`, whose protocol is that of `d4fbc82`, and now at most one.
- The review's scene, with signed offers, loses none of 150 turns. Its liars never vote, so they now get no turns either.
- Searches of 150 s from the saved attacks, 1,434 games among 7 and 794 among 31, found nothing worse than that one round.
- With polls taken out (`never-cautious.patch`) that test fails. One of four short searches from nothing then found `junk-at-each-seal`, in 2,068 games among 7:
  17 honest rounds lost, and 16 of 30 blocks for the liars. With polls it is one round and one block.

## Not covered

- Liars could still fill an uplink with requests for blobs, and use up the relays' budget. Both were [bounded later](uplink.md#pulls-and-relays).
- One honest holder of a reported lock among 39 false ones is asked by the third try, after 500 ms. From the far side of the world its answer can miss the proposer's wait in rounds 1 and 2.
- An origin whose region is all liars reaches the others only by their pulls. We did not measure that.
- No test shows the gain of dropping from the queue what a poll finds almost nowhere, or that a flood cannot evict a promised blob.
