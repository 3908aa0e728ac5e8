# Ten times the volume

The spreading from origins and the timed pulls that this entry tunes [have been replaced](way-of-a-post.md). [The last section](#240-blobs-a-block) is about the code since then.

## The problem

[Our target](past-runs.md#ten-times-the-volume) is 60 blobs a block: 7.9 MB a second to every node. Nothing had ever run with more than 6.

We expected fixed limits to refuse it, and loops over a block's blobs to fill the replica's goroutine. Both guesses were mostly wrong. On loopback,
the code as it was (`dca01ea`) carried 60 and even 240 blobs a second among 10 validators and 5 followers. It broke only once links had a limit,
and then **well below that limit**: the timers that recover lost bytes took a queue for a loss, and asked for copies of what was in the queue.

All runs before [those on real machines](#on-real-machines) are on one machine, most on a RAM disk with 8 s of retention. The emulated links have no slow start.

## Bottlenecks, in the order found

**1. Every vote and shard had the replica look at every blob** (`5ea38c1`). Feeding and staging went through the whole stream in each `Advance`, of which
a validator among 120 makes thousands a second. They now run only when the stream, the decision, the blobs or the children have changed. With that went
a queue sorted twice through maps for each offer, and a pool indexed anew for each saved post. In the model of [validators.md](validators.md), with 120 validators and 60 posts
a second, the replica's work besides votes and shards fell from 42 to 28 ms a block, in one run each. No wait changed.

**2. Sync asked for blocks that were under way** (`a7ad728`). A commit overtakes its blobs. 150 ms later a follower asked a standby for the whole block, and
every 300 ms another. It also reckoned a reply at 1.3 MB, so twelve of 7.9 MB could be due at once. Now the first wait goes on while the block's blobs keep
coming, the others grow with the block's size, and replies count for what they are. Nothing changes up to 9 blobs a block.

That was our explanation for a collapse to 34 blobs a second (5 validators, 25 followers, 400 Mbit/s). **It was not the main one:** with it mended, the same run
gave 36, and validators still received 3.5 bytes a byte.

**3. Pulls multiplied a backlog** (`db187bc`). When load begins, three blocks' worth is spread at once. The proposer names what it has got first, and
the others, whose shards are merely queued, pulled all of it whole, again after 100, 200 and 300 ms. Four askers make the proposer spread a blob once more.
The copies lengthened the queue, so it never drained: 5 validators at 300 Mbit/s made 1,745 pulls in 22 s. Now only six blobs are pulled at a time
while blobs keep arriving; after 150 ms of silence all are, as before. The same run made 634 pulls, none in the last third, and went from 53 to 60 blobs a second.

We thought of a longer grace for larger blocks, and did not build it: it has to guess the link's speed, and it delays every real loss.

**4. Two limits, found by reading.** The 60 parts of one early height filled a peer's 64 places, and shut out the seal and the votes; parts now give way.
An outbox held four blocks, which three sync replies and the feed can pass; it holds seven. We did not measure either alone.

These two and the window on pulls have tests of their own, in `early_test.go`, `outbox_test.go` and `pulling_test.go`. Each of 21 ways to remove or bend the rules failed one.

Left alone, since they did not show: the signer (parts that are ready together share one fsync), the store (1.01 bytes written a byte on a real disk),
the API's budgets, which already grew with the block, and the collector (7% of a follower's CPU at 240).

## Before and after

`barge bench --wan --retention 8s --duration 20s --seed 1` on an idle 32-core machine, alternately, three runs each.

| Validators + followers, load | Figure | `dca01ea` | `9161beb` |
|---|---|---|---|
| 25 + 50, 6 blobs, saturated, 100 Mbit/s | blobs a second | 6.00, 6.00, 6.00 | 6.00, 6.00, 6.00 |
| | a validator's CPU, ms a block | 71, 61, 60 | 59, 56, 60 |
| | seal to commit p99, ms | 271, 270, 269 | 269, 270, 271 |
| 25 + 50, 60 blobs, 30 a second, 1 Gbit/s | p99 above ideal (600 posts), s | 0.38, 0.36, 0.36 | 0.36, 0.35, 0.36 |
| | a validator's CPU | 203, 191, 209 | 183, 187, 189 |
| 25 + 50, 60 blobs, saturated, 400 Mbit/s | blobs a second | **41**, 60, **42** | 64, 60, 60 |
| | bytes received a byte, validators | 4.2, 2.0, 3.9 | 2.0, 2.0, 2.0 |
| | the same, followers | 2.5, 1.1, 2.6 | 1.3, 1.0, 1.0 |
| | a validator's CPU | 710, 306, 624 | 300, 278, 279 |
| | the worst validator's peak memory, MB | 309, 213, 268 | 250, 145, 156 |
| 15 + 15, 240 blobs, saturated, 1.5 Gbit/s | blobs a second | 212, 258, 219 | 252, 250, 254 |
| | seal to commit p99, ms | 1,120, 899, 1,539 | 495, 398, 897 |
| | a validator's CPU | 1,143, 903, 1,164 | 713, 690, 789 |

A rate above the ceiling is a chain making up for a slow start.

## What breaks first

**Uplinks, and not gently.** For each byte of blobs a validator sends three, and a follower with four children four: 190 and 250 Mbit/s at 60 blobs.
A follower that falls two heights behind syncs whole blocks while it is still being fed. It then receives everything twice, and takes the second copy
from a validator. So a network needs links of about twice a validator's steady traffic (350 Mbit/s held, 300 did not), and with less it falls far short instead of a little.
This is not mended. Single runs at 60 blobs, on a busy machine:

| | Before 2 to 4 | After |
|---|---|---|
| 15 + 30 at 300 Mbit/s | 26 blobs a second | 45; followers receive 2.5 bytes a byte |
| 5 + 25 at 400 Mbit/s, so five followers lean on each validator | 34 | 29 |

The remedy would be a sync request that names the blobs that the asker already has.

**Then the proposer's messages.** It sends each part to each validator: 7,140 messages in its second at 60 blobs. This is the model with 120 validators, 1 Gbit/s,
one core as slow as a VM's, and 4 s of posts, one run each, at `9161beb`:

```sh
go test ./internal/lab/sim -run '^$' -bench Validators/120 -benchtime 1x -timeout 0 -length 4s -slowdown 2.5 -mbit 1000 -max-blobs 60 -rate 60
```

| Blobs a block, posts a second | Wait p50 / p99, s | Seal to commit p50 / p99, ms |
|---|---|---|
| 60, 30 | 0.87 / 1.30 | 243 / 281 |
| 60, 60 | 0.98 / 1.41 | 244 / 285 |
| 120, 120 | 2.05 / 5.57, with failed rounds | 271 / 1,111 |
| the same, before this work | 2.34 / 3.35 | 287 / 632 |
| the same, at `bb8aa62` | 2.11 / 3.14 | 266 / 532 |
| the same there, if sending parts cost nothing | 1.23 / 1.93 | 265 / 505 |
| 240, 240 | 24 / 36; most rounds fail | 1,886 / 2,390 |

The model is too hard here: it charges every message a system call on the replica's core, where a node writes on other cores and gathers what has piled up.
Only real machines can say whether parts need to travel several to a message.

**Headers are kept for good**, and at 60 blobs they are about 250 MB a day.

## On real machines

[The figures](past-runs.md#ten-times-the-volume) are from 219 two-core VMs, with no tuning of the kernel. 60 blobs took 40% of a validator's VM and 53% of
one with four followers, tunnels included. We had predicted that 120 would be marginal, followers first, and that 240 would fail.

- **At 120 the cores go first, not the links:** 76% on the median validator's VM and 86% on the followers', up to 98%. Followers fell behind and fetched
  blocks that they were also being fed, 1.3 bytes a byte, which raised a validator's sending from 3.0 to 4.2. Ten of 35 heights needed a second round.
- **The proposer's parts were a wrong guess.** In the three failed rounds that we looked at, the next proposer sent all 120 parts and its seal within
  15 ms, and had its block committed 0.28 s later. So the first had most likely named blobs that others were still receiving.
- **At 240 recovery feeds the overload.** Validators received 5.5 bytes a byte instead of 2, as pulls and fresh spreads, and the chain carried no more than at 60.

So the next step is not a faster path but a gentler failure: a proposer that names fewer blobs after a failed round, and a sync that skips the blobs already held. Neither is built.
Until then `max_blobs` is the only brake, and must be set to what the machines can carry.

## 240 blobs a block

2027-01-05

These runs had 40 validators on VMs with four cores and 40 followers on VMs with two, in five regions, with links of 2 Gbit/s and an MTU of 60,000. The network is emulated by tunnels, which use the VMs' cores.
They are first looks, before [the published runs](past-runs.md#volume-and-overload): each is one short run with seed 1 and 30 s of retention, and the two sets of VMs were different machines.

| VMs | Commit | `max_blobs`; load | s | Blobs a second | Rounds lost | Seal to commit p50 / p99, ms | A validator: CPU ms a block; bytes received a byte |
|---|---|---|---|---|---|---|---|
| First | `e09bd9a` | 120; saturated, signed | 26 | 120 | 0 | 249 / 298 | 340; 1.95 |
| First | `e09bd9a` | 240; saturated, signed | 30 | **227** | 0 | 292 / 426 | 592; 2.00 |
| First | `e09bd9a` | 240; 220 a second | 20 | 219 | 0 | 275 / 579 | 487; 1.97 |
| First | `d4fbc82` | 240; saturated | 20 | 263 | 1 | 247 / 563 | 669; 1.91 |
| Second | `760f327` | 240; saturated, signed | 25 | **244** | 0 | 249 / 388 | 548; 1.96 |
| Second | `760f327` | 240; 480 a second, signed | 30 | 239 | 0 | 254 / 773 | 510; 2.04 |

A rate above 240 is a chain making up for a slow start. The first two runs lack the records of two validators, which we failed to collect.

**The old code carries 240 on these machines too.** We had expected it to collapse, as it did [above](#on-real-machines). But that was among 120 validators with two cores and small packets,
whose tunnels took most of the CPU. So these machines show only that the new way of a post has caught up, at about four fifths of the CPU. They cannot show overload either, since `max_blobs` ends at 255.

What stood between 227 and 240 was [the proposer's one goroutine](background.md). At twice the rate [the backlog's cost](backlog.md) came next.

**What is left.** At 240 a validator's node takes 0.53 of a core and its whole VM 1.3. It receives 61 MB a second, and sends 89 if it feeds a follower. Sockets with TLS are over a third of the node's CPU, and the page cache a sixth.
No budget, outbox or cache had to change, and followers received 1.00 bytes a byte.

Memory is in proportion to the block. Saturated, the worst validator peaked at 415 MB and the worst follower at 133. At twice the rate the posts that wait made that 833 and 721, after 30 s, and it had not levelled off.
