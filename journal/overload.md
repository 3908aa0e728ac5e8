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

With either rule alone, all four validators still hold the flood within 70 simulated seconds; with both, one does (`TestAFloodedFollowerKeepsAnHonestOrigin`).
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
