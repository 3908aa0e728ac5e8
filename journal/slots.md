# Who gets the next slot?

2027-01-05

The shares and their order still hold. The shared queue, its front and the distrust of origins have been [replaced by a queue at the proposer alone](way-of-a-post.md).

## The problem

A long queue was served by turns among namespaces, and a namespace with nothing waiting was always let in. But names are free. An independent review had
one unmodified follower post tiny blobs in new names, 2.7 KB a second, and none of 300 honest posts was saved. A validator that offered junk left 21 of 300.
One that offered no bytes, and reconnected every 1.3 s, was never distrusted: its offers were forgotten with its session, just before they were overdue.

The long runs had missed all three. Their floods used one name, and their only promise about waiting was that every post is saved once the flood is over.

## The options

A model with no network: six slots each second, three hours of Tidewater's posts, and shares of 5.5 blobs a second in proportion to the 40 sequencers' means.
The flood keeps 48 blobs waiting under one name, which flatters every option that goes by names. The figures are the sequencers' waits in seconds, p50 and p99.

| | 3 a second | flooded | 4.2 a second | flooded |
|---|---|---|---|---|
| Oldest first, with no shares | 0.64, 2.38 | 16.3, 22.0 | 0.82, 3.70 | 27.6, 37.5 |
| Equal turns (fair queueing) | 0.60, 2.87 | 0.87, 5.47 | 0.73, 4.90 | 1.53, 14.2 |
| Turns weighted by share | 0.59, 3.20 | 1.40, 21.1 | 0.68, 6.25 | 2.35, 41.3 |
| **Within the share oldest first, then turns** | 0.64, 2.46 | 0.65, 2.69 | 0.79, 4.47 | 0.87, 6.01 |

The model and the three losers are in commit 87f717b. Weighted fair queueing is the textbook answer, and under a flood it is as bad as no shares at all. A small
rollup's share is one blob in 30 s, so its burst of six is spread over minutes of virtual time, and the flood fills the gaps. A token bucket lets the burst through at once.

The price is paid by the few posts that exceed their share. With no flood, the longest wait at 3 a second rose from 4.3 to 11.8 s, and the p99 by 0.08 s.
At 4.2 a second the shares are only 1.3 times the means, and the p99 rises by 0.8 s. So the runbook advises twice the mean.

## What else had to follow

Order alone was not enough. These are the other places where a flood could take what a rollup needs. [The protocol](../docs/shares.md) has today's rules.

- **The block itself.** A proposer named junk as soon as its height began, and a part cannot be taken back. In the simulator a flood so moved honest waits from
  0.1–1.1 s to 0.8–2.3 s, although the order was right. Spare slots are now given away 100 ms before the seal. A cautious proposer's poll had the same fault.
- **Room** in pools, in the queue and in the followers' reports. A namespace with tokens left is judged by the node's own pool alone, since offers can be replayed and reports can lie.
- **The front.** Offers without bytes, bytes given to one validator only, and junk in the registry's namespace could each hold it.
- **A follower's link to its standby,** which carries a block's worth at a time. Posts in reserved room have their own.
- **The cache** charged a half-built blob its full size, so one shard pushed out 128 KiB.
- **A budget for checking signatures** would itself have been an attack: a follower could have an honest validator spend its budget on junk. So the commons has a separate one.

Two first guesses were wrong. Counting as spare every blob that the queue had placed beyond its share, while the bucket also charged some of those, gave a
flooder with a share of 2 a second 250 slots of 600 in place of 300. Now the bucket alone says what was spare. And distrust of a fixed length is no bound against
many liars, since 39 of them can take turns for ever. It now grows with the harm, and a post with no real bytes ahead of it is spread after 1.5 s in any case.

## Results

Thirty posts at one follower, in the commons, among seven simulated validators. Each flood lasts 35 s. The figure is the longest wait.

| Flood | d4fbc82 | Now |
|---|---|---|
| A follower posts in new names | 51 s | 2.3 s |
| A follower pushes junk to its peers | 56 s | 2.3 s |
| Two validators offer junk | none saved in 81 s | 2.3 s |
| Two validators offer no bytes, and reconnect | 8.1 s | 1.1 s |

The review's own script, with real processes, now saves 20 of 20 posts under both of its floods. The p99 is 1.8 s in the commons, and 0.8 and 1.0 s once the namespace is registered.

With real processes over five emulated regions, `barge bench --signed --flooders` gave these waits. The runs were of 60 to 90 s on a machine that was busy with other work, so they are only a guide.

| Validators, hostile validators and followers | p50 | p99 | Ideal p99 | Blobs a second | Bytes received a byte |
|---|---|---|---|---|---|
| 7, none | 0.90 | 2.48 | 2.30 | | |
| 7, 2 and 3 | 1.24 | 2.81 | 1.85 | 6.00 | 3.4 |
| 31, 10 and 5, at first | 8.85 | 16.7 | 1.94 | 4.53 | 11.3 |
| 31, 10 and 5 | 2.06 | 3.51 | about 1.9 | 5.73 | 3.4 |

The first run at 31 collapsed, and seven validators had not shown it. Cautious proposers left some slots empty. Two rules took an empty slot as evidence against every post in the queue:
one widened the front, and the other had each post sent and spread again. That load left more slots empty. Now only reserved posts can be passed over, and only a block's worth can be overlooked
at a time. A scan of all offers for each message, which took two fifths of a validator's time, went in the same change, so the run does not say which of the three mattered most.

## Three faults that the old flood test found

`TestOverload` runs real processes, and had not been run with the new order. Three of its four cases failed.

- A node's spare room was for namespaces with less waiting than its average. With forty flooding names the average was 1.3, so they took that room and a polite one got 429. A post must now leave its namespace at or below the average.
- In two cases the flood enters at every node. The commons is now divided among entry nodes first, so a polite namespace there asks for more than its part, and we gave it a reserved share instead. **It still waited 16 s.**
  Being within a share was judged afresh for each block, and the order was by arrival. The open commons had nearly all of the rate, so each block brought more of its old backlog within its share, ahead of the newer post.
  The floods of the simulator and of the benchmark had met only a small commons. Posts now go by when they came within their share.
- With half the rate reserved and used, sixteen blocks of excess took 33 s, longer than a client waits. That room now shrinks as the rate is reserved.

## What attacks found

An independent review attacked what an outage does to the order. Each of the first four has a test.

| Attack or fault | Effect | Change |
|---|---|---|
| A flood in one name is refused during a stall of 6 s, and keeps retrying | Its posts counted as from an outage for a minute, and a light user of that node waited 62 s | A backlog counts for only as long again as its outage. The wait is 7 s (`e223972`) |
| A validator forges an offer with the mark `excess`, as the last of a rollup's backlog | It was never checked, and cost the rollup its tokens from the outage | A mark needs a good signature (`de5f410`) |
| An author's younger posts return first after an outage | Its oldest post waited four laps of all other authors | The first block's worth of each backlog goes oldest first (`9f2a6e2`). Over eight seeds the longest wait after a minute's outage was 62.7 to 63.4 s, against 62.8 to 65.6 |
| No attack | A rewrite had lost the rule that nothing is pushed on an overloaded network | Restored (`a23c2e9`) |
| A liar marks a real post that no honest origin has offered yet. A standby has such posts | As with the forged offer | **Open.** We built a mark that applies only to its own post, and a review rejected it: see below |
| A registered writer spreads its flood so evenly that no entry node sees it exceed the share | It is not marked, and gets its own share of the lost slots | **Open.** Only the proposer sees all origins, and each offers it just its foremost posts |

A review measured both kinds of mark after a simulated outage of 120 s, with clients that retry and a lawful backlog of about 180 posts. These are the flood's blobs that were committed before that backlog had cleared, for two seeds.

| The flood enters at | A mark counts for the namespace (kept) | For its own post (`691295e`) | No marks |
|---|---|---|---|
| One node | 19, 23 | 19, 23 | 115, 113 |
| Mostly two nodes | 25, 23 | 109, 101 | 115, 113 |
| One node, and all | 20, 20 | 116, 104 | 116, 116 |
| All nodes evenly | 120, 118 | 120, 118 | 120, 118 |

The same review found that `TestNoFloodKeepsANamespaceFromItsShareAfterAnOutage` passes without any marks, since its lawful client never retries and so has a short backlog. `TestNoFloodPassesOverABacklogThatIsRetried` has the first three rows, and fails without them.

**Marks are probably the wrong mechanism.** They miss a flood that is spread out, a liar can forge one, and [an independent check](audit.md#a-fourth-independent-check) suggests that an honest node which wakes from a freeze marks an honest rollup.
All three come from judging arrivals at one node. The untried alternative is to delete the marks, and to give every namespace its share of the lost slots, whether it floods or not.
A flood would then gain no more than its own share, and a lawful backlog would take the 18 s above and not 12. The promise would have to count lost slots as part of a share.

**Two simulated tests pass on their own seed, and not on all.** At `0278a1b`, with seeds 1 to 8, `TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost` gave 2.1, 4.3, 2.7, 2.0, 1.3, 5.8, 2.2 and 2.5 s (just under its limit of 2.5).
The two worst are from the flood's first seconds, when liars had two and four turns close together, and a later round's proposer sealed before the bytes that it had asked for came. Letting it wait a whole transfer gave 4.5 and 5.1 s, and was not kept.
`TestTheBacklogOfAnOutageIsSoonGone` took 70.4 s on seed 3, where its limit is 70. With `9f2a6e2` the worst of eight was 68.4 s, but on seed 5 a later post took 2.6 s, where the limit is 2.5.

## What is left

- With a third of 31 validators reconnecting all the time, proposers stay cautious and many blobs must be pulled. That costs a post about a block, and leaves one slot in twenty empty.
- The commons is fair among keys, so whoever has many tickets gets most of it, and a few dozen can keep a validator's pool closed to it.
- Posts within their shares still wait for each other. If 40 namespaces all spend their bursts at once, the last waits 80 s.
- Nothing limits the bytes that a member sends to a node. Junk that is refused has already crossed the link.
