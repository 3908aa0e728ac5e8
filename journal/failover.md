# When does a node give up on a post, and when does a client give up on a node?

## The problem

A post at a node that was cut off hung for 30 s, although the node's status said `stalled` after four. Package `client` asked a second node after 3 s and a third after 6, whatever the
cause of the wait. That was too late for a frozen node, and under a backlog it sent every post to three nodes. The aim is a 503 within 4 s of a cut, and no post through `client` 3 s slower than usual.
[The record of past runs](past-runs.md#when-a-sequencers-node-fails) has the runs, and [api.md](../docs/api.md#when-a-node-cannot-commit) the rules.

## The node's verdict

| Evidence | Why not, or why |
|---|---|
| The time since the last block | A liar's round takes 3 to 5 s, and with 60 nodes on one core blocks are up to 6 s apart. No limit is both above those and below 4 s. It remains as a last resort, at 20 s |
| The time since each validator's last message | Validators are silent while they wait for a slow proposer. Heartbeats among them would add work to an overloaded chain, and would make one that does not vote count as live |
| The end of sessions | They end after 5 s of silence, and a shorter limit would drop sessions that now survive a hiccup |
| **Bytes on each session, keepalives included** | They cost nothing new, and come from the transport, however far behind the peer's replica is |

The first three were ruled out on paper, and not built. A keepalive comes every 1.5 s, so 2.5 s without a quorum's bytes and without a commit is the verdict.

A follower sees no quorum, so validators add one bit to their heartbeats, and send one when it changes. A follower believes any validator, and of the followers only its upstream: two followers that
believed each other would both stay hopeful for ever. One hopeful peer is enough, so a liar can delay the 503 to the last resort, but cannot cause one while an honest standby is heard.

With 50 validators and 10 followers on one core (`cc130e3`, `barge bench --validators 50 --followers 10 --duration 1m --drain 60s --clients`, one run, its driver sharing two cores with tests), followers went up to 3.7 s without a block.
All 168 posts were saved, and the client sent 12 of them more than once. The simulator's test of that case fails if any post is sent away.

## What becomes of the posts

Until now a client waited at its node through an outage, and the post's age waited with it. A 503 ends that. The node may not sign the post again by itself, because the answer has named the last date on which it can be committed.
And a client in an outage tries every node that it knows, so three nodes have the post, and only one should send it on.

We simulated a minute without a quorum at 3 posts a second, with clients that try three nodes and then return to their own every 1 to 2 s (`TestPostsThatWereSentAwayInAnOutageAreServedOldestFirst`, at `b1f537c`). One node has room for 54 of the 180 posts. The longest wait, in seconds:

| The node | 12 entry nodes | 3 | 1 |
|---|---|---|---|
| remembers when each post first came, and drops it | 63.5 | 66.2 | 68.0 |
| **also holds it, so that the oldest have the room** | **62.9** | **63.3** | **62.6** |

The first row is the same code with one more line in `Pool.Dismiss`, which removes a post that has not left. Without the hold, whoever retries first after the outage takes the room.
A hold ends 4 s after the first block, since the posts of clients that have given up would otherwise fill the pool for most of a minute.

With real processes on three cores (`73f22d1`, `barge bench --wan --signed --validators 15 --followers 15 --cut us-east,us-west --outage 1m --outage-at 5s --duration 100s --seed 1 --clients`) the longest wait was 66.4 s.
One round was lost, and waits were normal after 21.9 s. Just before, the same command shared those cores with a second network: the longest wait was 75.5 s, and waits were not normal again by the end.

**What is worse than before.** `TestTheBacklogOfAnOutageIsSoonGone` has ten names at nine nodes in the commons. Its longest wait rose from 64.1 to 69.3 s, with a limit of 70. A crowded commons takes turns among authors and names,
so we think that an old post whose client returns a second late finds its name's turn taken. With clients that retry at a random node it was 74.6 s. We guessed that those lost their age because they found no room, and added the memory of first tries; it was then 75.7 s.
That is a miss for sequencers behind a load balancer that does not keep them at one node. The memory stays, for clients that retry slowly and for posts beyond the room. An age that the client carries from node to node is untried.

## The client's verdict

A shorter fixed delay would have met the 3 s, and tripled the load of every slow chain. So the client compares statuses, which all its calls share. It hedges when its node gives none, or lacks a block that another has had for a while.
A slow chain is equally slow at every node, so it gives no such evidence. Statuses are not signed, so they only ever add an attempt. The first one goes on, and the client moves only to a node that has given a verified answer.

At first it began to compare after a second. The slowest post of three cuts then took 2.6 s longer than ideal (`7f9f42d`, one run of 200 posts), and the sum of the waits showed that an unlucky one would pass 3 s. It now begins after half a second, so most posts cause a few status requests.

A node that keeps up and withholds a post shows neither sign. The client leaves it after 3 s if blocks come on time and have room. While blocks are full that looks like a backlog, and at first the client waited for the 504.
An independent review showed that a liar can keep them full and never answer. So the client also hedges when a node has saved none of its posts for 8 s (`1037659`). The price is that a client with one post in a long backlog sends it more than once.

After a 429 the client tries the other nodes once, since a token's share and a node's memory are each node's own. From then on it makes one request for each `Retry-After`, not one for each node.
In an outage it watches statuses instead of uploading: 180 full blobs, each sent to three nodes every second, would be 70 MB/s. A signed post needs the chain's time, which a stalled node does not give as `latest`, so the client takes it from that node's last block.

## What attacks found

Besides the withholding node above, the same review filled the memory of first tries: 4,096 refused posts in a stall, from a client or a follower, made a node forget a rollup's.
Each share now has its own room there, and a follower's posts take none (`ff631b7`). Names in the commons still share one table, so a flood can cost them their ages.
A node that saves some of a client's posts and withholds others is still trusted while blocks are full. The review found no way for liars to make a node that hears an honest quorum, or an honest standby, say that it is cut off.

## A client that closes its sending half

`net/http` ends a request's context when the input ends, so such a client got a 504 at once. Ignoring the end of the input would have kept every abandoned post waiting for 30 s, and every abandoned payload going.
The two cases differ only after a write, so the node sends `100 Continue` and watches for a reset. It is 100 and not 102 because some clients skip only that one.

## Nitro

Nitro falls back on one phrase in an error, and then pays for ten batches on its parent chain. How long a stall is worth that is the rollup's choice and not the node's, so it is a parameter of the poster's URL, and off by default.
The phrase and the flags were read in Nitro's source at `6dce8d1`. No Nitro was run.
