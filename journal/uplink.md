# Sync and the uplink

2027-01-05

The limit on sync still holds. Relaying for origins and the queries about the queue [have been removed](way-of-a-post.md), and the limits for each key [replaced by one budget](budget.md).

## The problem

An independent review had a follower ask every validator for old blocks without end, through a kernel queue of 100 ms that drops from its tail.
The p99 of the wait went from 2.45 s to 8.0 s. A link has one queue for all connections, TCP keeps it full, and every vote and shard waits in it or is dropped.
Our lanes put votes first only inside one connection.

The long runs had missed it for two reasons. Nobody synced for long in them. And the link emulator gave each connection an equal share and a queue of its own,
so a bulk transfer could not delay a vote at all.

## The emulator first

It proxies TCP streams, so it cannot drop bytes. It now models what a drop does. Each link has one queue each way. A segment that finds more than 100 ms there is
sent through both links again after TCP's time to recover, the bytes behind it wait at the receiver, and the connection's window follows cubic's curve.
There is still no slow start, and acknowledgements take no room. With it, `barge bench --syncers` shows the fault: a p99 of 8.2 s.
That it matches the review's figure is chance, since the attacks differ. Against a kernel queue with two syncers we got 3.7 s, so the emulator may be the harsher one.

## The options

Only the last was built. The others were turned down by reasoning, not by measurement.

- **A fixed part of the link, such as half.** A follower would need two servers to fill its own link, and a returning region, whose followers wait for one parent, would take twice as long.
- **A budget of bytes in the sync server alone.** It decides when a reply is queued, not when it leaves. A reply of 1.5 MB is itself more than the queue holds,
  and a peer can stop reading and then take many megabytes at once.
- **Measuring the link.** A node sees only its connections, and the peers that would be measured are the attackers.
- **Pacing in the transport, with what is left.** Every byte that a node sends to peers is charged against 85% of `p2p.uplink_mbit`, and only sync waits for room,
  16 KiB at a time. It keeps at least a quarter of that rate, so a setting that is too low cannot stop it. The same arithmetic, fed as replies are queued, tells the
  server when to read the next one, so replies do not pile up in memory and the turns are taken by key.

We chose the last. It also covers validators that sync without end, and followers as servers, which matters because a rollup's posts leave through its follower's uplink.
The price is a setting. Its default is the 100 Mbit/s that the runbook asks for, and a faster machine serves sync at that speed until it is told.

## Measured

7 validators and 5 followers in five regions, 300 posts at 3 a second, on a machine that was busy with other work. A p99 of 300 posts is rough, and the tick's phase alone moves it by 0.4 s.

| Queues | Syncers | Limit | Seed | p50 | p99 | Ideal p99 | Each node sent the syncers |
|---|---|---|---|---|---|---|---|
| Emulated | none | none | 1 | 0.86 s | 2.12 s | 2.41 s | |
| Emulated | 5 | none | 1 | 4.52 s | **8.20 s** | 2.36 s | 85 Mbit/s |
| Emulated | 5 | paced | 1 | 0.93 s | **2.30 s** | 1.86 s | 79 Mbit/s |
| Emulated | none | paced | 2 | 0.97 s | 2.05 s | 1.84 s | |
| Emulated | 5 | paced | 2 | 0.97 s | **1.88 s** | 1.85 s | 79 Mbit/s |
| The kernel's, on validators | 2 | none on validators | 1 | 1.99 s | 3.71 s | 2.17 s | 78 Mbit/s |
| The kernel's, on validators | 2 | paced | 1 | 1.05 s | 2.52 s | 2.23 s | 76 Mbit/s |

The kernel's queues dropped 7,684 packets without the limit, and none with it. The syncers get almost as much as before: the harm was the queue, not the bytes.

An honest follower caught up on 600 full blocks at 86 and 92% of its emulated 100 Mbit/s. After a region of 2 validators and 7 followers had been cut off for 90 s,
its validators were back in 7.5 and 5.1 s and all its nodes in 7.5 and 6.9 s. Without the limit that was 6.3 and 5.6 s, and 6.3 and 6.8 s (`BenchmarkARegionReturns`).
Two runs cannot tell those apart, but a parent that feeds four now has 85% of its link, so expect a large region's followers to take a little longer.

In the simulator, three followers that ask without end left a validator of `d4fbc82` with 9.3 s of sending to do; `TestFollowersThatSyncWithoutEndLeaveTheUplinkToTheChain` allows 1 s.
The simulator has the server's half of the mechanism, and sends each reply in one piece.

## Siblings

- **Every budget of a peer was its session's**, so connecting again refilled it. They are now kept by key, and so is a peer's turn at sync.
- **A new child is sent the current blobs.** Each key could ask once a second, but many keys could take turns at the one place. Now the place has that budget too.
- **A registry is up to 128 KiB**, and 96 followers could each have two at once. All followers together now get 20 a second.
- **A crowd of followers could leave a validator one turn in 97.** The two kinds now alternate.

## Pulls and relays

Each validator could pull 12 blobs a second from each other, so eight liars filled 100 Mbit/s. In a test, 39 drew 468 a second from one holder. And all origins shared one budget for relaying,
first come, first served: amid 39 liars an honest origin had none of its shards relayed. The long runs had missed both, because the adversary sent its requests from one liar, and its blobs are too small to reach a budget of bytes.

Both now use `peers.Shared`, one budget that remembers what each validator has drawn, and halves that every minute. Only this was built; the other options were turned down by reasoning.

- **A smaller budget for each key** would have to be one blob a second, and an honest validator needs six at once.
- **Turns in rotation,** as sync has, give an honest validator its first blob at once and each further one after 39 others. So the least served goes first, and gets a whole block in 170 ms amid 39 liars.
- **The transport's pacing for sync** gives away all that is left of the link, and would put a blob that a round needs behind old blocks.
- **A reserve of its own for each origin** adds up: 39 liars could save theirs, and then fill a link for seconds. A shard cannot wait in a queue either, since it is pulled after 150 ms.
  So the budget stays one, and an origin may overdraw it further the less it has used.

A reply about the queue is now charged by its length, so a follower gets 4 of the longest a second, and not 20. The tests are in `replica/bandwidth_test.go`, and failed without these changes.

In the simulator, 10 liars among 31 that drop shards (`withheld-shards`) added floods, against 300 posts in namespaces with shares. Each row is one run, and the ideal p99 is 2.01 s. [The adversary's journal](adversary.md#figures-from-when-origins-spread-blobs) has 120 validators.

| The flood | p50 | p99 |
|---|---|---|
| None | 1.25 s | 3.37 s |
| Pulls, before this change | 85 s | 23 posts unsaved |
| Pulls | 1.27 s | 3.37 s |
| Posts and offers | 1.82 s | 5.55 s |
| All of these | 2.64 s | 21.11 s |
| All, with the relays' budget patched to count the simulator's small blobs as whole ones | 1.82 s | 6.97 s |

We first suspected that the 21 s came from honest pulls waiting behind the liars'. But the two honest relays of one region had 12 s of sending to do after 120 posts, because no budget held their relaying back.
The simulator should weigh its blobs for that budget too, and does not yet. We have not found where the rest of the delay comes from.

## Left open

- A setting above the link's real speed gives no protection, and what the HTTP API sends is not charged.
- Small answers are bounded for each key, at 20 a second, but not for all keys together. The largest is the reply to a query about the queue, which is never longer than the query.
- Each socket may hold 64 KiB that the kernel has not sent, so many peers that begin to read at the same instant can still make one burst.
- An honest follower shares sync equally with the hostile keys at the same node, so enough of them slow its catching up.
- The budgets for pulls and relays follow from the chain's limits, not from `p2p.uplink_mbit`. Liars that use up both take 88 Mbit/s.
- Liars that have been quiet for minutes are as little served as anybody, and take equal turns until they have drawn more than the honest asker.
- Relaying is charged to a shard's origin. One that posts more than about half a blob a second among 120 validators is treated like the liars, and so is one whose shards a liar replays from another region.
