# Followers: finding a place, and leaving one that fails

## The problem

A follower depends on an upstream for blocks and on a standby for posts. Either may die, freeze or lie, and what that costs goes straight into the p99.
The first design kept three standbys, and searched for an upstream only when it had none. It built good trees from a clean start, and nobody had tried more.

## What a model of 2,000 nodes showed

The tests of `internal/protocol/followtree` run the real code for 120 validators and 1,880 followers in five regions, on a simulated clock, without blocks.

| | First design (ce3769c) | Now |
|---|---|---|
| Start: all are fed | 1.2 s, 23 at depth 4 | 1.1 s, 94 at depth 4, and none a minute later |
| A third of all nodes killed: all can post, all are fed | over 3 s, 6.4 s | 1.4 s, 2.9 s |
| A third frozen | over 3 s, 15.3 s | 2.7 s, 9.0 s |
| A third withhold | 781 unfed after 30 s | none after 16 s |
| A region's validators killed: its 376 can post, are fed | none after 20 s | 1.2 s, 3.6 s |
| They return | all 376 stay abroad | home in 24 s |
| Every validator restarted in turn | 47 trees, up to 9 deep, for good | at most 4 deep after 2 s |

The changes:

- **A standby is replaced when it is lost**, not 3 s later, and while too few answer the follower also tries other regions. It used to wait for each of 24 dead neighbours in turn.
- **A contact that cannot be reached is not blamed**, so neighbours keep being tried. A far standby is given up only when a near one answers.
- **Followers climb.** One that is fed from afar, or is more than three hops down, searches again while it is being fed.
- **A follower remembers who withheld**, offers nobody a place while it is unfed itself, and changes a standby when a search finds nothing.
- **After being starved it looked for a node that was [vouched for](#asking-for-a-witness), and now asks its [neighbours](#neighbours).** Near the top honest nodes are full, so the ones with room are the ones that withhold.

Withholding took several tries, which at first ended in trusting only deeper nodes. Unfed after 30 s, of about 1,200, each step on top of the last:

| | Unfed |
|---|---|
| Remember who withheld; everybody climbs | 575 |
| Climb only from a poor place, which also cut dials from 17,345 a minute to 535 | 494 |
| Offer no place while unfed | 255 |
| Blame the validator at the root (a wrong guess, and removed) | 546 |
| Instead change a standby after a fruitless search, and leave the blamed alone for 10 s | 173 |
| Trust only deeper nodes, after the second time | 13 |
| The same after the first time | 4 |
| Excuse the first second under a new upstream, which honest ones need (see [bugs.md](bugs.md)) | under 18 at 26 s |

The aim was none, and this missed it: the last was fed after 55 s. We then weakened the test to 99% in 30 s and the rest in 30 more, which was wrong: an independent review
found nothing amiss with the first bound. It is back. Meanwhile an unfed follower fetches each block from a standby, 150 ms late.

Later tries, none kept. Seconds until all are fed, on the test's seed and two others:

| | Seed 1 | 2 | 3 |
|---|---|---|---|
| As it is | 55 | 36 | 47 |
| Cap the depth that is demanded at 4 | 50 | 39 | 38 |
| Ask leads that are deep enough first | 44 | 33 | 37 |
| Search again after 250 ms instead of 1 s | 38 | 30 | 31 |
| No excuse for a new upstream while anybody is shunned | 37 | 24 | 30 |
| The last two | 30.3 | 22 | 24 |
| The last three | 28 | 28 | 26 |

The last row passes the test, but takes 40 s on another of six seeds. It also withdraws, for five minutes, the excuse that honest upstreams need,
which this test cannot see because it has no streams.

## Asking for a witness

[Neighbours](#neighbours) have replaced this. Its last commit is `f34efd0`.

The number of unfed fell by only a sixth each second, though two nodes in three were honest. A search stops at the first node with room, and one that withholds always has room.
Depth is only a guess at honesty. But there is evidence: a follower's heartbeat has a lineage only while blocks reach it, so it vouches for every node above it.
A wary follower now peeks down the trees until it finds a node with room that somebody vouches for. A liar cannot do that for itself.

Seconds until all are fed, over 8 to 64 seeds. Of the losers, only those with a commit were kept.

| | Median | Longest |
|---|---|---|
| Trust only deeper nodes (dca01ea) | 39 | 62 |
| The same, and go on to the children of a node that is too shallow | 42 | 60 |
| The same, with more validators' trees, and a demand for depth 3 at once and 4 at most | 23 | 32 |
| Peek after any starvation, only under the three standbys | 38 | 54 |
| The same under seven validators | 17 | 25 |
| The same with 8 peeks instead of 16 | 35 | 62 |
| Peek after the second let-down; the starved do not climb (0332cb5) | 14 | 22 |
| The same, but those whose upstream admitted to being unfed climb as usual | 27 | 45 |
| **Now:** peek once an upstream never delivers, under 11 validators; the starved climb only to a node that is vouched for | 14 | 20 |
| The same on 200 seeds that played no part in the choice | 14 | 27 |

Half of the trouble was climbing: a follower that had found a deep place moved up to a withholder, and took its subtree along. A new upstream now always has its first second excused.

A lost packet looks like withholding, and is far more common. So we also made each link late for a random share of the blocks, for two minutes, and in another run froze a tenth of the nodes ten times:

| | Trust only deeper nodes | Peek after any starvation | 0332cb5 | Now |
|---|---|---|---|---|
| 3% late: dials; followers deeper than 3 | 42,651; 276 | 22,432; 191 | 8,969; 123 | 10,870; 23 |
| 10% late | 374,670; 490 | 331,173; 844 | 76,115; 234 | 84,176; 167 |
| Every block late: dials to validators | 213,918 | | | 286,495 |
| Freezes: dials; followers deeper than 3, 30 s after | 69,579; 62 | | 38,794; 575 | 93,869; 176 |

Peeking at once emptied the top of the trees, since nobody vouches for a validator whose place is free. Not climbing is simpler and dials least, but left the trees deep for five minutes after ordinary failures.
Without faults nothing has changed, to the dial. One mistake on the way: with a region's validators dead, a wary follower waited a second for each that it meant to peek at, and the region took 15 s to be fed. Those are now dropped when the search's second is up.

What is left: under withholders the trees are up to 9 deep. Followers forget after five minutes, try the top again, and fetch about as many blocks as the first time, as they did before.
Two liars can vouch for each other, which the model's withholders do not. Trying two upstreams at once was not built: it doubles the bytes just when they may be late for lack of bandwidth.

## Neighbours

Vouching rests on one follower's word about another, so we made the model's liars collude. Each claims to be fed through another liar, accepts everybody, and names only liars.
With a third of all nodes doing that, **926 of 1,880 followers were unfed after 30 s, and 475 after two minutes.**

Plumtree has evidence that liars cannot give each other: who really delivered the block that was missed. So each follower keeps three neighbours, which its standbys draw by lot, and when it is starved it asks the one that delivered.
The model gives the liars every advantage there. They do deliver, and those that collude deliver first. Seconds until all are fed, each step on top of the last:

| | A third withhold | A third collude |
|---|---|---|
| Ask the deliverer, then the standbys, then the other neighbours | 38 unfed after 30 s | 36 unfed after 30 s |
| Standbys last, and replace a neighbour that has no room (3 seeds) | 20, 22, over 30 | over 30 |
| Drop the neighbours that a standby named once it has failed (3 seeds) | 23 to 28 | 27 to over 30 |
| Excuse a starved follower's new upstream for 0.5 s, not 1 s (12 seeds) | 10 to 20 | 13 to 23 |
| **The same on 40 seeds that played no part in the choice** (`5e5e8f3`) | median 13, longest 18 | median 15, longest 24 |
| The same without putting the deliverer first (12 seeds) | median 16, longest 20 | median 15, longest 18 |

Only the last but one was committed. No other test of the model failed on those 40 seeds, and the package went from 1,114 lines to about 1,010.

**The deliverer matters less than we guessed.** A liar can deliver by sync and still feed nobody. What holds against collusion is that the candidates are drawn by lot, that a follower which calls is never one of them, and that each liar fools a follower once.

Climbing is still the danger, since a follower that moves up to a liar takes its subtree along. So one that was starved stays put for five minutes. On its own that left a region's trees 7 and 8 deep two minutes after its validators had come back.
Letting those climb whose upstream had admitted to being unfed mended that, but with colluding liars 23 to 31 were then unfed after 30 s. Now a follower climbs again once a node above it has moved to another tree, and the region is shallow again in 21 to 26 s.
After other failures that starve followers, a tree can stay deeper than it need be for those five minutes.

**A liar can win a validator's place back.** With one validator, one follower that withholds and four honest ones, the liar lost the place within 17 s in all of 60 seeds. In three it held it again where the test looks.
Starved followers do not go down a tree in their own region, so most can stay unfed although the new child has room. The validator then draws again, and the liar is among the unfed. It lost the place once more 13 s later.
No promise is broken: the honest ones left it each time, fetched their blocks, and were live and at most a block behind in every second.

The validator's lot, below, stays. We found nothing that could replace it: a validator sees no delivery but its own, and any order that a follower can influence goes to the liars.

## A liar in a validator's only place

When the children of a region's 24 validators all withheld, 348 of its 376 followers were still unfed after a minute, and fetched every block from validators.
A validator cannot see what its child does, but its other followers' heartbeats say whether they are fed. If most have not been for 10 s, it draws one of them, which replaces the child if it asks.
All are then fed after 18 to 27 s, over 13 seeds. The liars keep the places that were not needed.

We did not build the others. A second place would double a validator's bytes for as long as the liar stayed. Ousting on one complaint would hand every place to any liar, and so would a place that went to the first to ask.
The price of the majority is that liars who have most of a validator's sessions can now oust an honest child, where before they had to wait for a restart. By saying that they are fed, they can also keep a lying one in its place.

## What a failing origin costs a post

This has been replaced: a follower now [hands each post to all three standbys](way-of-a-post.md).

Since 2027-01-05 [one rule](signed-posts.md#one-rule-for-sending-again) has replaced those of this section.

In the simulator, the longest of 12 waits. Without a fault it is 1.2 s.

| | One fails | All three standbys fail | The same, first design |
|---|---|---|---|
| Dead | 1.1 s | 1.1 s | 1.2 s |
| Frozen | 1.1 s | 2.1 s | 2.6 s |
| Accepts posts and drops them | 2.8 s | 6.0 s | 9.1 s |
| The same during a flood | 8.5 s | 17.3 s | not saved in 10 minutes |

A dropped post used to show only in a block with room. Under a flood it waited 20 s and then 40, by when the first liar had been forgiven.
Now full blocks show it too: after four of them, no namespace is served twice while another waits. This still takes 5 s, so a lying origin and a flood together break the 6 s that a flood alone does not.

Watching the stream's parts would show a drop about half a block sooner. It was not built: a frozen proposer would set it off for every waiting post at once, and a liar is left after its first drop anyway.

## With real processes

`test/upstream_test.go`, two runs each with a validator and with a follower as the upstream. The machine was shared with other work, so these are rough.
In the first three rows 48 posts were in flight, and each was saved without a retry by the client.

| The upstream | A read of a blob just saved elsewhere waited | Another upstream within |
|---|---|---|
| Is killed | under 10 ms | 1.7 s, which is the test's own post |
| Is frozen | 150 to 160 ms | 1.8 to 1.9 s |
| Sends heartbeats and commits but no blobs | 160 ms | 2.9 to 4.3 s |

Posts that it dropped were saved after 2.0 to 2.5 s, and after 9.8 to 10.0 s when 24 other namespaces kept the blocks full.

None of this shows in an ordinary failure. With 6 of 20 validators killed under `--wan`, the p99 was 0.29, 0.28 and 0.36 s above ideal before, and 0.33, -0.23 and 0.34 s after. Those runs have under 300 posts each.

## Slow links and wrong clocks

Three validators of ten in the simulator, 100 posts. The chain kept a block a second in every case.

| | p50 | p90 | Longest |
|---|---|---|---|
| Nothing wrong | 0.61 s | 1.07 s | 1.22 s |
| Clocks 0.7 s or an hour off, either way | 0.61 to 0.64 s | 1.10 to 1.23 s | 1.47 to 1.93 s |
| Links 0.3 s slower | 0.86 s | 1.29 s | 1.86 s |
| Links 2 s slower, at first | 0.90 s | 1.62 s | 2.46 s |
| Links 2 s slower, now | 0.64 s | 1.13 s | 1.52 s |

The first guess was that the follower handed its posts to a slow validator. Avoiding standbys that lag took the p90 only from 1.75 to 1.62 s.
The rest was relays: a slow validator is heard as often as any, so it counted as live and was given shards to pass on. Now a relay must also keep up with the votes.
One that is only 0.3 s slower does keep up, and still costs the median a quarter of a second.

With real processes, two of seven validators behind an extra second each way left 40 blocks in 40 s, and a longest wait of 1.04 s.

## On 740 machines

The trees of 1,880 real followers looked like the model's, and stood still: 1,863 within three hops, the same in every sample until the first partition.
After a power cut of 30% of all nodes, every survivor was fed in the sample taken 10 s later. [The figures.](past-runs.md#two-thousand-nodes)

What the model could not show is **a whole region that returns at once**, over links with 1% loss. Its 400 nodes took 24 to 40 s at the median to
reach the tip, where nodes with a live neighbour took 3 s. Meanwhile up to 270 followers had no path to a validator, and some were dropped for reading too slowly.
The rest of the chain kept a block a second.

[return.md](return.md) traces it, and mends the validators' part.
