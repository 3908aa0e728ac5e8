# Overload: who is served, who is refused, and what stays flat

The turns among namespaces that this entry chose were later [replaced by shares](slots.md), and the shared queue by [one at the proposer alone](way-of-a-post.md).

## The problem

At three times its capacity the chain must stay full and refuse the rest at once, and a namespace under its fair share must keep a p99 under 6 s.

`TestOverload` sends 18 full blobs a second, and never retries, to 4 validators and 3 followers on loopback. Three polite namespaces post for a minute:
at the first flooded follower, at another, and at a validator. The machine's 32 cores were shared with other work (load average 15 to 100), so small differences mean nothing.

## What the first run showed

The chain was full and memory was flat. Two things were wrong.

**Forty flooders delayed a polite post by 7.5 s.** Namespaces took turns, and one that had nothing waiting joined at the back: 43 turns at six a second.
Now the one that was *served* longest ago goes first. Flooders are served every 7 s, so whoever posts less often than that is ahead of all of them.
A name that was never served counts as served 16 s ago, so a stream of new names cannot starve the old ones. It can still delay them; tokens are the defence against that.

**Posts were accepted and then timed out.** One namespace could fill the whole queue of 96. When polite posts then took half of each block, its last one waited over 30 s:
193 posts in two runs got a 504 where they should have had a 429. Now no namespace has more than 48 waiting.

| Flood | Polite p99 before | After 2a4fec9 | Flood saved, p99 | Refused | Refusal, p99 |
|---|---|---|---|---|---|
| One namespace at one node | 1.6 s | 2.1 s | 17 s; before, timeouts | 975 of 1,260 | 3 ms |
| One namespace at every node | 1.5 s | 2.1 s | 17 s; before, timeouts | 975 | 5 ms |
| 40 namespaces at one node | 7.5 s | 1.9 s | 23 s | 762 | 3 ms |
| 40 namespaces at every node | 7.4 s | 2.0 s | 23 s | 762 | 6 ms |

The first two rows did not get worse. The first test posted exactly once a second, and so saw one phase of the tick; with that schedule the new code gave 1.8 and 1.6 s.
Each p99 is the worst of the three namespaces, and is really a maximum: each posts 61 blobs beside one flooder and 6 beside forty.

Every run committed 366 blobs in 61 blocks. The most resident memory in the last was 81 MB on a validator and 74 MB on the flooded follower.

## A follower that blamed honest validators

The test later failed now and then: a validator grew from 68 to 79 MB, late in the run. It looked like the collector's noise. But sampling each node's pool showed the flood's
96 blobs moving from one validator to the next, until all four had held them. The flooded follower took two things for its origin's fault that are normal in a full queue:

- **A wait of 20 s.** The flood's own posts take up to 23 s, so the oldest were sent a second time, to another validator. The 20 s now count from the last commit of a post that
  the same validator was handed *earlier*. Later posts earn it nothing, or it could sit on one for ever.
- **A refusal.** Now one is not held against a validator if the namespace has more than its share by the follower's own count.

With either rule alone, all four validators still hold the flood within 70 simulated seconds; with both, one does (`TestAFloodedFollowerKeepsAnHonestIngress`).
A follower that sees only a part of the flood still changes its origin on a refusal.

We reasoned that a liar could gain only one queue's length, since few posts are ahead of any other. That was wrong, and an independent review showed it: the liar sets the queue's speed.
It keeps the blocks full in the victim's namespace, and releases one post every 15 s. So a post is now sent again after 30 s in any case. The longest wait under such an origin, simulated:

| | 12 posts | 40 posts |
|---|---|---|
| A flat 20 s | 25 s | 27 s |
| 20 s from the last advance (bff2607) | 175 s | 589 s |
| The same, and 30 s at most | 35 s | 37 s |

That liar so costs 10 s more than it did. A flat 30 s would be simpler, but would give the same to one that merely drops everything.

## Readers, and a peer that syncs

`TestReadersAndASyncingPeerDoNotHoldUpPosts` posts 54 blobs in each phase, over emulated links of 100 Mbit/s. Reads go over loopback, to the entry follower and a validator, so they compete for the processor but not for the link. Two runs:

| | p50 | Longest |
|---|---|---|
| Alone | 565, 562 ms | 1,027, 1,021 ms |
| Beside 12,100 and 16,500 full reads a second | 564, 530 ms | 1,037, 1,010 ms |
| Beside a follower that syncs 290 full blocks in 20 s | 570, 526 ms | 1,031, 1,022 ms |

The test judges only the median. So few posts cannot show a small shift of the p99.

## The soak

`TestSoak` keeps every block full with a window of 20 s, while 8 of 12 nodes are killed or stopped in turn, some for longer than the window.
A restart would hide a leak, so the other four run throughout, and their last quarter is compared with their second.
`make test` runs it for four minutes; `-soak 2h` is the real thing. It allows memory to grow by 15%, about 10 MB, so a slower leak needs a longer run.

## More than the machines carry

Everything above assumes that the machines can commit a full block in time. With `max_blobs` far above that, longer [timeouts](timeouts.md) were not enough. The first full block was lost in round after round,
so no height ended from which to learn. The target is 90% of the best rate at twice that load, with at most 2.5 bytes received for each byte saved.

All runs in this table had 16 validators and 4 followers on one core for 40 s (`barge bench --max-blobs 255 --reads 0`), on a machine whose other cores were busy. With `--max-blobs` of 24 to 64 that core carried 21 to 34 blobs a second.

| | Load | Blobs a second | Received for each byte | Rounds lost |
|---|---|---|---|---|
| Stretched timeouts alone (`7a44788`) | 70 a second | 3.7 | 16.9 | 9 |
| | saturated | 2.5 | 19.0 | 9 |
| Each proposer limits its block by its own timing (`9c4972d`) | 70 a second | 12.5, 12.9 | 3.3, 3.5 | 5, 4 |
| | saturated | 2.3 | 11.7 | 9 |
| Every node takes the limit from the headers (`f3cee1e`) | 60 a second | 29.0 | 2.1 | 0 |
| | saturated | 20.5 | 2.5 | 1 |

**Limiting the block was the smaller half.** Every other bound was still counted in blocks of 255. Followers handed over a thousand posts each, and took every smaller block for one with room.
So they suspected their standbys, changed them and sent everything again, and validators spent a third of their time on sorting and offering it all.
A follower has no rounds to time, so [the capacity](../docs/consensus.md#pace-and-size) comes from the headers, which every node has.

We did not build a proposer that is clocked by acknowledgements of its batches. It would need no estimate, but to carry 240 blobs a second across the world it would keep a hundred in flight, which is already too much for a slow network.

**The capacity starts at 48 blobs,** so a new chain or a restarted node reaches 255 only with the sixth full block. Starting higher would make a slow network's first blocks that much longer.
Three late blocks in a row are needed to lower it. We took that for three liars' turns, but an independent review showed that two suffice, since a liar's date makes the next block late too.
With empty blocks they cut the capacity from 96 blobs to six. Now it falls by half at most. In `TestLiarsKeepLittleOutOfHonestBlocks` a third of the blocks are such, and an honest block holds 237 of its 255 blobs, where it held 181.
Asking for four late blocks would give 248, but a network that is really too slow would wait that much longer. Tidewater's six blobs are never affected.

### On real machines

40 validators on one-core VMs and 10 followers on two-core VMs made one network, over five regions with a large MTU and 2 Gbit/s. There were two such networks, A and B. The posts were signed, and the retention was 120 s.

| Build | Network | `max_blobs`, load | Blobs a second | Received for each byte | Rounds lost | Longest gap (s) | A validator's peak (MB) |
|---|---|---|---|---|---|---|---|
| `8b8da96` | A | 64, saturated for 60 s | 64.3 | 1.93 | 1 | 1.7 | 151 |
| | A | 128, saturated for 35 s | 62.1 | 2.09 | 1 | 2.4 | 229 |
| | A | 255, 140 a second for 70 s | **54.7** | 2.44 | 1 | 3.5 | 360 |
| | B | 96, saturated for 35 s | 68.2 | 2.00 | 0 | 1.9 | 201 |
| | B | 255, 140 a second for 64 s | 64.6 | 2.31 | 0 | 3.3 | 450 |
| `f78ea88`, stretched timeouts alone | B | 255, 140 a second for 70 s | 58.4 | **2.62** | 9 | 7.4 | 607 |

That is 85% and 95% of each network's best. These machines did not collapse without the capacity, since 255 blobs took them only a few seconds. The proposer sets the pace: the mean VM was about 60% busy.
Validators took on nine copies of posts for each one committed, and proposers fetched 1.3 for each slot, the far ones as stripes. Two changes followed (`f4fd04c`).

| 20 validators and 5 followers on one core, `--wan --mbit 1000 --signed --rate 50 --duration 50s`, seeds 1 and 2 | Blobs a second | Received for each byte |
|---|---|---|
| Before (`89e48c2`) | 14.2, 13.9 | 2.83, 2.60 |
| Half as many posts move ahead of their blocks | 15.3, 16.4 | 2.28, 2.21 |
| And an overloaded proposer asks for whole blobs | 16.9, 18.2 | 2.37, 2.28 |
| The best: `--saturate`, with `--max-blobs` 32 and 24 | 18.6, 17.6 | 1.99, 1.98 |

**That gain did not carry over to real machines.** On other, faster one-core VMs, `0626386` saved [84 to 87% of its best rate](past-runs.md#twice-what-the-machines-carry) when offered twice as much, and the target is 90%.
The first of those runs seemed to meet it, against the best saturated run so far. But the best rate came from an offer just above the limit, which none of the tables above tried, so their percentages may be too high as well.
