# Checking the promises

**The problem.** The simulator sees every step, and a client of a real network sees only answers, late and overlapping. Two checkers
would drift apart, and the one for real networks would rarely be seen to fail.

## One checker, for both kinds of observer

Each observation is a span of time, and one thing came before another only if their spans do not overlap. The simulator's spans
have no length. Nothing is judged until the end, so records can be merged in any order.

Expiry was the hard part. To call a 410 early, the checker needs the highest block that could have been committed by then. The
highest that was *reported* is too low for an observer who polls, and would convict honest nodes. The wall clock is too high in a stall, and would
acquit a node that expires by its own clock. The checker takes every block that was reported by then, or whose own time had come.

Signatures are verified only when two claim one position, so a statement costs a map lookup, and a forgery frames nobody.

## Seeing signatures on a real network

Links are encrypted, and the node has no test switch. These were weighed:

| Source | Sees | Misses |
|---|---|---|
| Certificates | Precommits for the block that won | Everything that a restart is likely to get wrong |
| Nodes' evidence files | Conflicts that one node noticed | What it forgot in a crash of its own; and it trusts the code under test |
| A follower played by the recorder | Streams | Votes |
| A validator played by the recorder | All that is broadcast, and it never crashes | Nothing that reaches it; but it costs one of the f |

Chaos uses the first two and the last. The witness is cut off by partitions like any validator.

## Can it fail?

Each check has a unit test in which it alone fails. Four bugs were also planted in real nodes, by hand, on 12 validators and 4 followers:

| Planted | Faults | Verdict |
|---|---|---|
| The signing log is not appended to, and the handshake is ignored | 108 | 40 of 5,247 positions signed twice |
| The handshake is ignored | 108 | 1 of 5,307 positions signed twice |
| A 404 waits for a block 3 s too early | 27 | 123 of 7,546 reads denied a saved blob |
| Blocks expire 2 s early | 27 | 135 ranges and 13 reads were wrong |

The second was caught once in four storms: a validator must lose its disk within the very height in which it signed. So a short chaos run
says little about the handshake, and the simulator and `test/recall_test.go` have to.

## What a verdict hides

An early run on 31 validators kept every promise while honest validators banned each other three times, for a list of votes that
passed a size limit. The protocol rides out a ten-second ban, so only the logs showed it. Since then a ban fails a run.

## Recording thousands of nodes

One recorder reads every blob from every node, which cannot work for 2,000. Separate loads for each machine would never ask for a blob that was saved elsewhere,
and asking other machines directly fails in a partition, when it matters most. So all recorders compute one load from a seed, and ask their own nodes for each other's blobs.
The check used to pass without the record of a node; now it fails. Seven false lines were planted in real records, one at a time, and each broke the promise that it should.

| Rehearsal | Result |
|---|---|
| Simulated: `TestManyFollowersGetOverFaults -followers 1880`, 4 minutes and 5 GB | Every promise held. 1,877 followers were within three hops before the faults, and 1,868 after |
| 2,000 processes and 1,000 recorders on 32 cores, a block every 4 s | It does not fit: 0.15 blocks/s before any fault, and after them sessions timed out faster than they were made. *Progress* broke; no answer was wrong |
| 1,000 processes and 1,000 recorders, the same | Kept its pace, and no answer was wrong. *Progress* broke: 31 nodes had no record to the end, it seems because the script mistook reused process ids for running programs |

The rehearsal on ten VMs found that [a healed region and 1% loss together swamped cubic](transport.md#cubic-or-bbr).

On 740 VMs, [two recorders ended their minute early](../docs/testing.md#two-thousand-nodes), and `5c7f33f` mended that for a share. A recorder with `--host` but no `--start-at`
still had the defect, and is now refused. We could have let it wait like a share instead, but its load is one of the separate ones that were rejected above.
