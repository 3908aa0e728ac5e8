# What a wasted turn costs

2027-01-08

## The problem

At `b930fe78` a frozen proposer left a gap of 2.3 s, and 39 liars that wasted their turns took the p99 to between 29 and 120 s. A liar's round lasted 3 to 5 s.
An honest block holds six blobs, so at three posts a second such rounds nearly saturate the chain, and every tenth of a second saved is worth seconds at the p99.

The targets: a p99 and a longest gap of 1.5 s with a frozen proposer. With 39 liars of 120, a p99 of 10 s for the first 1,000 posts and 2 s for six hours, and 4 s if they seal late and empty.

Unless it says otherwise, a figure is the p99 in seconds of the adversary's `TestMeasure`, with 120 validators at the eager pace, for seeds 1, 2 and 3.

## What was known

An earlier study had drafts and a queue model.

| `wasted-turns` | Drafts | The model: first 1,000 posts; six hours |
|---|---|---|
| `b930fe78` | 32, 120, 31 | 12.5; 7.0 |
| The time for blobs once a round | 13, 47, 11 | 6.3; 4.2, for rounds of 2 s |
| Also, waits grow only from round 4 | 11, 31, 13 | |
| Also, last for 16 times as long with each repeat | | 6.3; 1.5 |

The model gave late, empty blocks 16.5, or 4.8 if a block is due while a post waits, and 2.1 for prompt ones. It rejected a standby that has already spread, which saves about 0.3 s and adds a second spender of bandwidth.

## Each rule by itself

With 300 posts, at `13a3ae76` with the other rules switched off:

| | `wasted-turns` | Its longest height | `late-and-empty` |
|---|---|---|---|
| None | 43.8, 122.3, 25.6 | 9.2, 19.5, 6.1 | 5.9, 11.5, 8.5 |
| The time for blobs once | 18.4, 77.6, 17.8 | 6.4, 12.8, 4.8 | |
| Waits grow from round 4 | 28.6, 83.4, 17.3 | 7.3, 12.8, 5.1 | |
| The call to hurry | 32.0, 119.4, 23.3 | 9.2, 19.4, 6.1 | |
| All, with the lower cap on shards | 14.4, 54.1, 13.5 | 5.3, 10.6, 4.1 | 4.1, 4.0, 3.8 |

Later ones were measured on top of those:

| | Before | After |
|---|---|---|
| [Announcing a commit](bugs/a-commit-for-a-few-slowed-every-height.md): an honest height under `wasted-turns`, among 61 | 0.54 to 0.84 s | 0.24 to 0.79 s, mostly 0.3 to 0.5 |
| The next proposer fetches once a round is overdue: the first two fresh blocks of round 1 in that game | 0.99, 1.01 s | 0.93, 0.86 s |
| Complaints in place of penalty points: `held-commits`, among 13, seed 1 | 53.0 | 23.3 |

## The time for blobs, once

After an honest seal, all honest prevotes have arrived within B + Δ and all precommits within B + 2Δ. So both waits count from the seal.

**The drafts were wrong about later rounds, and the model checker showed it.** A validator that is recovering its lock waits for reports before it prevotes. The old wait for votes outlasted that by luck of its size, and the new one did not: three of the checker's searches lost a round that had to decide.
In a later round the waits for votes now last until 8Δ after the quorum of opens. That costs about 0.25 s in a liar's later round.

## The wait for blobs

S was a block's time at 100 Mbit/s, up to a second, so any block over 6 MB was awaited for 2.5 s, or 9 s while shards trickled. We weighed three ways to suit 32 MiB on gigabit links:

- **Only events:** wait while shards come, and 2Δ more. A frozen proposer is cheapest so, but the wait for votes needs a bound that holds for other validators' links.
- **A setting for the link's speed.** Validators would disagree, and those with the fastest links would give up first.
- **From the charter,** which we took. A chain must carry `block_bytes` in an interval, so that gives a speed. With the cap, B is 0.9 s for 12 MB and 1.5 s at most, and nothing changes at six blobs a block.

A chain whose limit is far above its links relies on the wait going on while shards come. That is now twice the time at 100 Mbit/s, and not four times, since a liar can trickle.
Nodes that share a core lost no more rounds: one in 41, before and after, at either pace.

## Late and empty

Only the origin knows that a post waits. The study's guess was that it shows its offer to everybody. Then each validator must check a post and its share, and a liar can show a true one to all but the proposer.

We turned that around: **the claim is never checked, and an honest proposer obeys it.** Each validator passes the call to the proposer before it shortens its wait. A false call makes a block early, and no more, so `Hurry` needs no signature.

- A signed open would have done without a new message. But an early open makes every validator that is a moment behind ask for the commit.
- Making every block after one with blobs due at once needs no message, but adds empty blocks that healthy posts would wait behind.
- The healthy wait did not move: a mean of 0.654 s before and 0.653 after, with 30 validators in the simulator.

A liar can still say that it is a height behind, which earns it 6Δ. An honest proposer needs that if liars hide the last commit from it, and nobody can tell the two apart.

## A frozen proposer

An idle eager proposer was silent for a second, so nobody could tell that it had frozen. It now sends heartbeats. In `TestAFrozenProposerCostsLittle`, with 30 validators and 182 posts, seed 1:

| | p99 | Longest gap |
|---|---|---|
| Before | 3.19 | 2.14 |
| Heartbeats and the other rules; six builds, as the data path changed | 1.95 to 2.42 | 1.62 to 1.89 |
| Giving up Δ after the open and not 2Δ after its quorum | 1.87 | 1.50 |

A gap is the time for which the round was open before the freeze, and about 0.85 s. The slowest posts are bursts that then need two blocks.
With a freeze every 10 s and over 1,000 posts (`-tidewater-seconds 340 -freeze-every 10s`), three seeds then gave a p99 of 1.55, 1.57 and 1.55 s, and a longest gap of 1.48, 1.44 and 1.75 s. The target is 1.5 s for both.

## Remembering

Growing a sentence 16-fold with each repeat does not help against a liar that waits until it is forgiven. A leaky bucket does: each wasted turn is forgiven after 64 spans, and a validator is last while it owes for more than one.

1. **Points in every header,** computed from the parent's. That puts a list into `Anchor`, which the store writes at a fixed size. Not committed.
2. **Points in the first header of each span** (`13a3ae76`), summed from `missed`. It worked, and then the search found [liars that are never `missed`](bugs/a-held-commit-kept-a-liars-turns.md).
3. **Complaints** (`07f03597`). Each validator keeps the bucket by its own watch, and lists the worst debtors in its headers. A third of the power must agree. The header has no new rule of validity, and slow turns count too.

We rejected a vote by the next 64 headers: small validators can have half of the turns, and could frame everybody. Omitting the slow from `heard` needs no field, but reports them as down, and one liar's header frees them all for three heights.

The limit for a slow turn is what liars can make an honest one take. Anything lower would let them put honest validators last, and raise their own share to 48%. **So a liar that stays just inside the waits is never punished,** and that sets the floor of the figures below.

## Where it stands

With 1,000 posts and seed 1, one run each. "Before" is `fac3b5d7`, and "after" has rows too, at `950b9256` or just later. No run lost an honest round or left a post unsaved.

| The liars | Before | After | Their blocks | Target |
|---|---|---|---|---|
| `wasted-turns` | 28.8; seeds 2 and 3 gave 118.3 and 29.2 | 9.5 | 1.3% | 10 |
| `held-commits`, bred against the new waits | not run | **26.3**; seed 2 gave **36.0** | 8.8% | 10 |
| `late-and-empty` | not run; sealing at a fixed 1.3 s gave 7.0, 12.2 and 7.8, and lost over half of the turns | **13.0** | 32.0% | 4 |
| `says-it-is-behind`, model-written | not run | **19.4** | 31.4% | 4 |

**Both targets are missed.** The first 300 posts of `late-and-empty` had given 4.1 before rows. We have not found out whether the later posts or the rows make the difference. Six hours were not run.
The bottleneck is the six blobs of an honest block: liars that keep a third of the turns, at 1.3 s each, leave little more than the load.

Three searches ran, of four or five minutes each. For lost rounds, over 5,800 games among 7 found no height that lost one. For the wait, 1,300 games among 13 found `held-commits`.
The third, after complaints, climbed from 2.2 to 20.1 s above the ideal in 664 games, and was stopped before it had saved its finding. **So a worse tactic than those above may exist.** It had `-eager -validators 10 -goal wait -heights 30 -without delay -seed 3`, and went on from these four.
No search has yet climbed on the liars' share of blocks, which is how false complaints would show.

60 real nodes on one core saved all 182 posts at the eager pace, with two lost rounds and a p99 of 37 s (`barge bench --validators 50 --followers 10 --duration 60s --retention 60s --seed 1`, one run).

## A frozen proposer among real nodes

The two builds ran in turn with seeds 1, 2 and 3, each with its own driver, on one quiet VM with 32 threads whose memory had been touched. Times are in seconds.

```
barge bench --pace eager --signed --wan --validators 30 --followers 10 --proposer-fault freeze --fault-every 10s --duration 45s --retention 60s --dir /dev/shm/sg --seed SEED
```

| | `b930fe78` | `eb700bd9` | Target |
|---|---|---|---|
| Mean wait | 0.555, 0.619, 0.575 | 0.554, 0.573, 0.545 | |
| Median wait | 0.512, 0.556, 0.548 | 0.513, 0.536, 0.522 | |
| Longest wait | 1.433, **1.814**, **1.733** | 1.314, 1.019, 0.858 | A p99 of 1.5 |
| Longest gap | 1.167, **2.402**, **1.956** | 1.267, 1.121, 1.025 | 1.5 |
| Lost rounds | 1, 2, 2 | 2, 3, 1 | |

The runs had 131, 127 and 140 posts, and all were saved. `eb700bd9` stayed within both limits in all three, and `b930fe78` in one, where its gap was the shorter.
These 398 posts are too few for a p99, and the new build's freezes cost only six rounds in all, so a longer run may find a longer gap.
