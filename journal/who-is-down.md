# Who is down

## The problem

With four of ten validators killed, a survivor said `only 6 of 10 validators can be reached`, and the runbook said to start those that were down. Nothing named them ([bug 570](bugs/a-stalled-node-named-nobody.md)).
The explorer went by each header's `heard`, and so showed everybody as present for the whole of a stall. No interface had a version, so a rolling upgrade could not be followed.

## Where the knowledge lives

| Option | Verdict |
|---|---|
| In the replica's status | Not built. The status is made at every turn of the loop, and a list of 120 takes 37 µs. Diagnostics would also become state of the protocol |
| A roster beside the replica, fed with the same events | Chosen. The protocol cannot read it, so a lie in it changes no decision |

Among 120 validators (`go test ./internal/node/roster -bench .`, one run on a shared machine), noting a message takes 48 ns, the review four times a second 15 µs, a heartbeat's report 76 ns, and the whole list 37 µs.
The benchmark's `Silence` is a map, where a node's takes a lock. Validators send each other no regular heartbeats, so a validator's height comes from its own votes, and in a stall from its `Progress`.

## How a follower knows

It has sessions with about three validators. Only the last option was built, and the others' costs are calculated.

| Option | Verdict |
|---|---|
| Dial every validator in a stall | 400 followers would make 48,000 handshakes just when the validators should be left alone, and a validator takes a bounded number of followers |
| A new message with the whole list | About 12 kB to each peer. A follower's guaranteed budget at a peer is 2 kB and 40 µs a second, and its heartbeats take 30 µs of that |
| The union of several validators' reports | In an even partition, a follower that reaches both sides would show everybody up |
| One validator's set of the missing, in heartbeats | Chosen. It is 2 bytes while all are up, and 20 at most among 120. It carries its age, which grows at each follower, so a circle of followers cannot keep it alive |

With 31 validators and 30 followers as processes on three cores, seven validators were killed and four frozen. All 50 other nodes named exactly those eleven at the poll after 3.2 s, and at each of the 21 polls in the next 31 s.

A report is not signed, and a lying peer can name anybody. So the answer says whose report it is, and the alert goes by most nodes. A signature would add 64 bytes and a check to every heartbeat, and a lying validator could still sign a false report.

## What the public sees

Names, keys and power are in the genesis, and every header already says who was heard. Regions, heights and versions are public too, which lets a rollup follow an upgrade.
Addresses are not: flooding a third of the validators stalls the chain. A node shows them only to a request from loopback that has a loopback `Host`, and no `Origin` or forwarding header.
A proxy on the same machine that sets none of these would pass for local, so the sample configuration sets two.

## Metrics

`barge_validator_up` is 120 series at each node, as many as `barge_equivocations_total`. A series only for those that are down would cost nothing in health, but an alert could then not tell a majority from one node that is cut off without a second series to divide by.
Peers' versions are no labels, since a peer could make a new series with every session.
