# A signer apart from its node

## The problem

The voting key and the record lay on the machine that faces the network. Whoever broke in had the key, and a snapshot of that machine with its memory counted as a faulty validator. Operators of other chains expect a separate signer for both reasons.

## What it keeps

| Option | Verdict |
|---|---|
| The key and the last position, as Tendermint's signers do | It never signs twice. But a restored node would forget its lock, which can fork the chain with no second signature |
| The key and the last position there, and the record on the node | Two round trips and two fsyncs in a row for each signature, and the lock is still the node's |
| The whole voter there | It would enforce the lock too. But every vote of every validator would cross the link, and the signer would need the rounds' timers |
| **The key and the whole record** | Chosen. The node sends the frame that it would have written, with its new statements unsigned. One round trip and one write |

The node keeps a copy of the record in memory, so the voter is unchanged and reads cost nothing. The signer applies each frame to a trial record with the same code, and so the guard is written once.

## The lock

The first version only stored the lock, so nodes that were taken over could fork the chain ([bug 923](bugs/a-signer-voted-against-its-lock.md)).

| Option | Verdict |
|---|---|
| Check a polka for every precommit | It puts 81 signature checks before each height's precommit, about 3 ms |
| **Check one only for a vote that leaves the lock** | Chosen. A healthy chain costs nothing |

That is enough. If X is committed in round r, a quorum has precommitted it there. Take the first polka for another block in a later round. One of its signers is in that quorum and not faulty, so its signer held a lock on X of round r or later, and demanded an earlier such polka. There is none.
A second commit needs a precommit of one of them, which demands such a polka too. The round must be strictly later than the lock's, unlike in the paper, since a precommit without a polka leaves room for another block's polka in its own round.

`barge recover` may release a lock whose blobs nobody has, and a node cannot prove that. So that takes the same command on the signer's home, and serves for one height.
The signer still does not see blobs or headers: a node that was taken over can vote for a block that is invalid or unavailable.

## What a hostile node could do

Writing the checks found three holes in a record that had only ever been fed by its own voter.

| Request | What it would have done | Now |
|---|---|---|
| The validator's own older statement, as `barge recover` sends one | The last position stayed, but the next summary of the log began at the older round. After a restart the signer signed twice | An older round changes nothing |
| An entry two heights down | It replaced the newer height of the same parity | An older height replaces nothing |
| A precommit without its lock | The signer then signed a head below it | A precommit for a block counts by itself |

The rule for heads also showed [bug 780](bugs/a-head-was-below-a-recorded-precommit.md) in the node itself.

One signature at height 2⁶⁰ would end a validator's voting for good, and so would a walk there, one height for each request. A commit at every height would stop both, but puts a quorum's signature checks before each height's first signature. So the signer checks a commit for any jump, and otherwise once in 16 heights. That is under a charter's delay of 64, so a node cannot hide a change.

Approvals and rotations are not signed over the link: a rotation to a thief's key would be the theft of the key. Those commands run on the signer's home, which is why that is a whole home.

## When it is away

| Option | Verdict |
|---|---|
| The node stops | Its readers and its posts would fail for a machine that they do not need |
| The voter waits, and goes on from its copy | Another node may have used the signer meanwhile |
| The node starts afresh within its process | Built first. The test failed: the API closed, and posts that waited there were lost to their clients |
| **The signer turns mute in place, and a new replica takes over when it is back** | Chosen. It is the path of a change of the charter, so sessions and clients stay |

A mute validator drops no staged blob at a failed round, since it cannot tell which it has signed for. The simulator showed that it still sent a part that had been signed just before the link failed. That was harmless, and it now sends nothing.

## The link

Both sides hold one secret, and use it as the key of TLS 1.3. A pair of keys would keep a stolen node from posing as the signer, which gains it nothing. The network key would have tied the link to rotations.

## What it costs

`go test ./internal/node/signerlink -run xxx -bench ASignature -benchtime 300x`, three runs, on four cores of a busy machine, over loopback, with both copies of the record on one virtual ext4 disk:

| | In the node | In the signer |
|---|---|---|
| A durable vote, ms | 0.37, 0.36, 0.38 | 0.50, 0.51, 0.41 |
| One head, ms | 0.018, 0.018, 0.017 | 0.037, 0.049, 0.046 |
| 119 heads, ms | 2.0, 1.9, 1.5 | 1.9, 1.9, 1.7 |

The floor is one round trip and one fsync, and we are at it. A height has a seal, a prevote and a precommit in a row, so a signer 1 ms away adds 3 ms to it. A round trip for each head would have held the loop for 119 ms whenever all validators inquire, so the heads that are due go in one request.

Four validators on the same four cores, with empty blocks every 100 ms, took 10.3, 10.1 and 10.1 ms from a block's date to its commit. With a signer each they took 11.4, 12.4 and 11.3 ms. Those are means of 100 blocks, in alternate runs.
A signer on another machine was not measured.

## Among 520 nodes

`eb700bd9`, on one VM with 32 threads whose memory had been touched. The two settings ran in turn with seeds 1, 2 and 3, and the signers went first with seed 2. Times are in seconds.

```
barge bench --signed --validators 120 --followers 400 --retention 20s --duration 30s --drain 5s --dir /dev/shm/sg --seed SEED [--signers]
```

| | In the node | With a signer each |
|---|---|---|
| Posts, too few for a p99 | 104, 88, 87 | 104, 88, 87 |
| Unsaved | 0, 0, 0 | 0, 0, 0 |
| Mean wait | 0.324, 0.411, 0.346 | 0.402, **1.126**, 0.441 |
| Median wait | 0.303, 0.336, 0.313 | 0.317, **1.102**, 0.429 |
| Longest wait | 0.731, 1.179, 0.651 | 0.943, **3.075**, 1.133 |
| Seal to commit, median | 0.142, 0.168, 0.152 | 0.162, **0.264**, 0.182 |
| Lost rounds | 0, 0, 0 | 0, **3**, 0 |
| A validator's peak, in MB, without its signer | 96, 95, 98 | 97, 100, 97 |
| A follower's | 53, 52, 53 | 53, 53, 52 |
| Core-seconds that the host withheld, set-up included | 0, 8, 8 | 1, **580**, 37 |

With seeds 1 and 3 the signers added 20 and 30 ms from seal to commit, and 0.08 and 0.10 s to the mean wait. Runs without them differ among themselves by as much, but every pair went the same way.
That is far more than the 1 to 2 ms among four validators. We suspect the 120 more processes on the same cores, and did not test that. The records were on a RAM disk, so no fsync is in these figures.

The run in bold is much worse. The host withheld six cores on average during it, so it cannot tell the signers' part from the host's. It was not repeated.
