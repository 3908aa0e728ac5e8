# The stream: how a blob gets to everybody before its block is due

Spreading from the origin, and the queue that all validators kept, have been replaced: now [only the proposer spreads blobs](way-of-a-post.md). The stream of parts remains.

## The problem

A sequencer's wait is the queue, which no engine can remove, plus two things that it can: the time until the proposer
holds the blob, and the time from seal to commit. Both are decided by how 128 KiB reach 120 validators in five regions over
100 Mbit/s links. Sent whole from one node to all, a blob would take 1.25 s of its uplink.

The first design had the entry node hand a post to the coming proposer, which spread it as a part. On paper that has three
weaknesses: the blob crosses the world twice, a failed proposer takes its blobs with it, and a backlog needs offers and
pulls anyway. So we began with the alternative, **spreading from the origin, ahead of the stream**, with a queue that all
validators keep, and built the first design later to check.

All runs below are on one-core VMs with the five regions' delays and MTU 1500. They are short, one run each, so a p99 is the
second or third worst post. The means and the seal-to-commit figures are the ones to trust.

## Bottlenecks, in the order found

120 validators and 400 followers on 220 VMs, `--seed 1`, 40 to 45 s. *Spread* is the time from the origin's send to a
validator's rebuilt blob, less the one-way distance.

| Commit | Change | Spread p50 / p90, ms | Seal to commit p50 / p99, ms | Wait p50, s |
|---|---|---|---|---|
| `94b6ebd` | The baseline's design: 20 of 40 shards, each relay sends to all | 209 / 394 | 308 / 558 | 1.37 |
| `0c23e6b` | 12 of 24, relayed region by region | 124 / 229 | 290 / 466 | 1.29 |
| `e466064` | A validator feeds one follower, not four | 114 / 226 | 284 / 462 | 1.26 |
| `c75c079` | The seal waits for posts whose bytes are on the way | 104 / 242 | 286 / 446 | 1.14 |
| `c75c079` | Cubic instead of BBR | 69 / 134 | 283 / 420 | 1.07 |
| `c75c079` | 16 of 24, not kept | 56 / 137 | 279 / 410 | 1.14 |

**1. Relays' uplinks.** A relay that sends 6.5 KiB to 119 peers is busy for 62 ms, and its votes and acknowledgements
queue behind that: round trips inside a region read 40 ms instead of 4. A single blob was fine, 80 ms above the distance; a
burst of six took 400. We had guessed that near relays would be best, since their two hops are as short as one, and had
not seen that every sequencer of a region then picks the same ones.

More shards would level the load at three times the messages. Instead the first relay now sends to its own region and to
*one* validator of each other region, which serves its own. Every uplink carries 21 ms a blob, a validator gets 24 messages
instead of 40, and the long links carry 8 copies of a blob instead of 190.

The cost: a shard now needs two live relays to reach another region. If a third of the validators freeze, or withhold,
fewer than half of the shards arrive, and validators fall back on pulling. Frozen relays are passed over after two seconds.

**2. Followers on the same uplink.** Feeding 3.3 followers took 35 ms a blob, more than relaying. A validator now feeds one,
and that one feeds four. The extra hop did not show: the last stage went from 35 to 27 ms.

**3. BBR.** We had chosen it because it does not restart slow start on an idle link, which matters for a whole blob. But a link
that carries only votes measures a tiny bandwidth, and BBR paces by that: `ss` showed 1.4 Mbit/s on the longest links, so
60 ms for one shard, and now and then a window of four packets. Cubic sends ten packets at once, and a shard is eight.

**4. Empty slots.** See [sealing.md](sealing.md).

## The trade-offs, both ways

35 validators and 10 followers on 40 VMs, five such networks side by side, `--seed 2`. All of these had the bug "Shards went
round twice" ([bugs.md](bugs.md)), which raised their traffic by about 70% alike.

**Who spreads, and when** (75 s, 236 posts; cubic unless it says BBR):

| Commit | Design | p50 above ideal | p99 above ideal | Seal to commit p50 / p99, ms |
|---|---|---|---|---|
| `d7f2581` | **The origin, ahead of the stream** | 0.35 s | **0.27 s** | **258 / 415** |
| `39962ce` | Striped to the proposer, which spreads each part | 0.54 s | 0.79 s | 280 / 558 |
| `e6bb820` | Whole to the proposer, BBR | 0.39 s | 1.08 s | 264 / 487 |
| `e6bb820` | Whole to the proposer | 0.85 s | 1.86 s | 265 / 473 |
| `9efe40b` | Striped, and spread only after the seal | 0.69 s | 0.63 s | 439 / 805 |

The open stream takes 160 ms off the seal-to-commit of the same leg. Spreading from the origin wins mostly in the tail,
where the other designs must send a burst again to each new proposer. The losers were built quickly, and were not tuned
beyond longer waits before pulling; `9bbaddc` removed them.

**Redundancy and transport** (`d7f2581`, 60 s, 189 posts; loss is 1% each way on every long link):

| | p99 above ideal | with loss | Seal to commit p50 / p99, ms | with loss | CPU a block |
|---|---|---|---|---|---|
| **12 of 24, cubic** | 0.29 s | 0.29 s | 261 / 410 | 263 / 426 | 66 ms |
| 16 of 24, cubic | 0.26 s | 0.26 s | 245 / 351 | 246 / 350 | 60 ms |
| 23 of 24, pulling the rest | 0.38 s | 0.86 s | 251 / 402 | 254 / 414 | 54 ms |
| 12 of 24, BBR | 0.58 s | 0.19 s | 266 / 527 | 268 / 461 | 67 ms |
| 12 of 24, QUIC | 0.29 s | 0.29 s | 268 / 458 | 271 / 427 | 111 ms |

The variants of redundancy differ from that commit only in `needed` in `shard.NewCoder`.

- 16 of 24 is a little faster and a quarter cheaper while all is well; at 120 validators the difference in seal to commit was
  4 and 10 ms. We kept 12, because with two relays in a row it survives a quarter of the validators silent where 16 survives a sixth.
- With no redundancy every lost packet delays a blob.
- BBR's two p99s differ by more than it does from cubic, so here they say nothing; the larger runs above decided it.
- QUIC gained nothing, even with loss, for 70% more CPU. `41a00bb` is the last commit measured with it.

## What else follows from the shared queue

- A failed proposer costs no hand-over: the next one already holds the blobs.
- Overload cannot swamp a link, because only the first three blocks' worth of the queue is spread.
- Fairness between namespaces holds across entry nodes with no further message.
- An origin can offer and never send. Its offers lose their place after 1.5 s. The simulator found that they could still
  fill the queue and shut out posts; they no longer count toward it.
