# The way of a post: only the proposer spreads blobs

2027-01-05. [protocol.md](../docs/posts.md) has the rules, and [the record of past runs](past-runs.md#since-only-the-proposer-spreads-blobs) the final runs.

## The problem

At `6060c07` the origin of a post spread it to all validators, and each of them kept a queue. On real machines that failed in three ways.

| Fault | Outcome |
|---|---|
| 39 of 120 validators flood | None of 515 registered posts was saved |
| The nodes are short of CPU | 2 of 180 posts were saved |
| A minute without a quorum | The backlog went on growing after the heal. A validator received 25 bytes for each one committed |

There were two causes. Any validator could spend everybody's bandwidth, since whatever it spread was relayed. And timers answered lateness with more work: a post that was slow was sent, spread and pulled again, which made the others slow.
Each earlier weakness had been met with one more rule, such as a front of the queue, distrust, polls and caution. None of those touched either cause.

## Why we first chose the origin

[The first comparison](stream.md#the-trade-offs-both-ways) found the proposer's way 0.2 s slower, and we believed it. It had three gaps.

- It measured only healthy networks, of 35 validators. It had no flood, no backlog and no shortage of CPU, which are the cases that separate the two ways.
- Its proposer was built quickly, after the choice had been made, and was not tuned. Only the origin's way had had its bottlenecks removed.
- It asked which way is faster, and never who may make whom work.

[Two new drafts](drafts.md), run three times each at 120 validators, changed the answer. The proposer's way is as fast when healthy, and it has the lower mean in all six pairs of runs under faults.
We then wrote it anew as one design (`e4933f6`).

## Decisions

Unless a row says otherwise, its figures are single runs of 90 s on 120 one-core VMs, with about 294 posts. A p99 is then the third worst post.

### How the proposer spreads

| Option | Outcome |
|---|---|
| Region by region, as before | Fewer messages, but a shard needs two honest relays. Liars that fill a region, or only stay mute, spoil honest proposers' rounds |
| **One shard to each validator, who relays it to all; any 55% rebuild** | Chosen. The honest validators' shards are enough wherever the liars sit. A validator receives 1.8 bytes for each, and 119 messages for each batch |

The price is the number of messages, which grows with the square of the validators. That is what [fills a shared core](#what-is-still-wrong).
A code with 120 shards was too slow in its classic form; the Leopard form of the same library is five times as fast.

### When it spreads

We guessed that few, late batches would be best, since each batch costs messages and a late choice is a better one. That was wrong: these VMs need half a second to spread a full block, and the votes waited for it.

| Commit | Batches | Steady: mean above ideal | Eager: mean / p99 |
|---|---|---|---|
| `6060c07` | | 0.41 s | 0.80 / 2.18 s |
| `d45b53d` | Begun 200 ms before the tick | 0.68 s (disturbed by a copy of logs) | 0.90 / 1.94 s |
| `2a1ba60` | **As posts come, and ahead of a height that will be due at once** | 0.37 s | 0.77 / 1.54 s |

That was too eager for the first half of an interval, when no block can be sealed yet: a full block of posts that came one by one took up to four batches, at 17 ms of every validator's core each.
Until half a second before the tick, only full batches now leave. In the simulator that took such a block from 132 ms to 108 among 120 validators, and changed the mean wait among 30 by 0.006 s at most, over three seeds. It has not run on VMs.
A rollup's post that waited so could lose its slot to a batch of the commons, and one took 2.53 s in a test whose limit is 2.5. So this applies only where no shares are reserved, and registered rollups still pay for up to four batches.

A part cannot be taken back. So where shares are reserved, a post without a reserved slot is named only 250 ms before the block is due.

### How bytes reach the proposer

In the draft, relays passed stripes on as they came, so every origin could fill the proposer's link through its neighbours. Now relays hold them until the proposer asks. The origin still pushes them, so asking costs a round trip within the region and not one across the world.

At first an origin pushed each post to the proposers of two heights at once. That doubled its traffic, and still missed the posts that came just as a height changed.
Since `80ca1f1` it pushes to one, and to the next only if a block with room closes without the post. In the simulator the waits are the same at both paces (means of 1.187 and 1.183 s, and 0.798 and 0.796 s), with half the stripes.

We looked for the hop that the eager pace has lost, and found two ways to it, neither of them built. A prevote that does not wait for the blobs would save about 0.1 s. But a lying proposer could then lock one honest validator on blobs that nobody
else has, and fetching those past 39 false holders takes seconds. A code that needs only 39% of the shards would save about 35 ms on a block of one blob, and cost larger ones as much.

### Who refuses a flood

Validators used to report their backlog to followers, so liars could have posts refused. Now an entry node goes by its own pool and the committed blocks.
It cannot tell a flood's first posts from a light user's, so a flood at many nodes gets more in than before: 129 of 240 posts in one test, which is about half as many again. Three things were tried.

| Change | Outcome |
|---|---|
| A ration after four full blocks | It refused a light user who had waited behind one flood. Five blocks do not |
| A ration of twelve blocks at the account's recent pace | 2 of 269 accepted posts outlasted their clients' 30 s, since the pace falls as more nodes join. It is now eight |
| A ration after two blocks, with a floor | 119 of 240 still got in. Not kept |

## What attacks found

An independent review attacked the design as soon as it ran, by reading and with [the adversary](adversary.md). Each of these has a test.

| Attack | Effect | Change |
|---|---|---|
| Any validator asks for a blob in stripes | 40 bytes made an honest node send 213 KB into a region, and honest proposers lost their rounds | Stripes go only to a proposer that has been made an offer (`d45b53d`) |
| Lying proposers all claim one region, and ask every origin | Seven blocks' worth a round, and honest origins over their budgets | One bucket for each region (`1780075`). Our first fix had counted by turn, and missed this |
| Liars copy a waiting post's offer, and never deliver | A p99 of 44.8 s among 31 | The earliest origin is asked first, and then several by lot (`d45b53d`, `884fd65`) |
| They deliver a second late | A p99 of 4.0 s against 2.3 s | Only a timely delivery ends the doubt (`128c908`) |
| A forged batch in a rollup's namespace | It took the rollup's tokens | A post that takes a token is verified first (`d45b53d`) |
| A batch in the commons with a false age | It went before every registered post for two or three blocks | The commons never overtakes a post that has waited half a block (`d5d8b84`) |
| Liars leave junk stripes at honest relays, and have the proposer ask for them | The relays passed on more than the request had paid for, and 21 of 23 were throttled for up to 147 s | A request pays for three stripes. **A region with fewer than 14 honest validators is still open to this** |
| A flood spends the tokens of an outage that is long past | It passed over a lawful post for 98 blocks | Such tokens give a post no age |
| Offers that are dated ahead | Each plan took 235 ms | Two sorts at most (`c2d4823`) |

## What real machines found

The simulator had passed all of these. With `2a1ba60`, a flood by 39 validators no longer stopped the chain, but the p99 was 4.6 s when they reconnected and 14.9 s when they stayed.

**A validator that is not read cannot propose.** Its seal waits behind its own junk, so each of its rounds cost over a second, and it was heard often enough to get more turns.
A follower whose three standbys all flooded waited 12 s for one that worked. Now a throttled proposer is given up like a dead one, in about 0.2 s, headers leave it out, and followers replace the standbys that headers omit (`c534413`).
With flooders that stay, the p99 fell to 6.8 s. With those that reconnect it rose to 9.1 s, on another order of proposers. In both runs the slowest posts were from the flood's first 12 s.

We also tried halving what a key can save up, to soften that first blow. An honest validator then had to wait for its budget in a unit test, so it was not kept.

**A wrong guess.** Flooders that keep within their budgets lost 1, then 14, then 22 rounds as we made changes, and we suspected the changes. The fault was the flooder's: it withheld the shards that it spread ahead of its own height (`8beb5d1`).
That is an attack too, and the runs show what it costs: liars that seal and send no shards raised the p99 to 10 and 11 s.

## What is still wrong

- **The healthy wait is a little worse.** Side by side with `6060c07`, the mean above ideal is 0.45 s against 0.36 s, the eager mean 0.80 s against 0.66 s, and CPU a fifth higher. The single runs above had suggested no loss, because the old code's were made on other VMs, with some of them missing.
- **A flood by 39 validators still raises the p99 to between 6 and 14 s.** Blocks of later rounds often held junk while rollups' posts waited, probably because their proposers had had no time to fetch.
  [A later run](tail.md#a-flood) kept the shares, but not the pace.
- **A shortage of CPU no longer stops the chain, but still loses rounds.** With 60 nodes on one core, about 40% of three posts a second are saved. A full block takes 2.7 s of that core, and every height starts again with the first round's timeouts.
  Timeouts three times as long saved 63%, and a wait for the seal that follows the shards saved 59%. Neither was kept. [Timeouts that follow the last heights](timeouts.md) have since cured it.
- **A backlog drains at the speed of the machines.** These VMs commit a full block in 0.65 s, so 180 waiting blobs take over 30 s. With 400 followers [it is slower still](tail.md#a-backlog).
- **Credit for lost slots weakened retention under wrong clocks,** since a jump of a quorum's clocks looks like an outage. [Uptime](clocks.md#uptime) has since mended that.
- **The code is not smaller.** `posts` and `blobs` have about 3,990 lines, where they had 3,392. The protocol's constants of time have gone from 73 to 59. What grew is the proposer's choice of whom to ask, and the stripes.
  Shares after an outage, failing over and overload have since taken it to 4,466, and the constants to 69. A search for terms that change nothing, guided by mutants, removed only 25 lines.
