# When a node stops

## The problem

A rolling restart is the commonest failure. A node that got SIGTERM stopped at once. Its waiting clients got 503 and sent their bytes again elsewhere, and if it was a coming proposer the chain lost a round, along with what it had fetched ahead.
It was also blamed for that turn, which [now counts for longer](wasted-turns.md#remembering).

## Options

None of these was timed. They were weighed by reading.

| | Gains | Costs |
|---|---|---|
| Stop at once | | Three heights' proposers are known, so a restart among n validators spoils a prepared turn about three times in n |
| **Finish the waiting posts, and leave when no known turn is ours** | Those turns and posts | Nothing if there are none, and else about a second |
| Announce the leaving, and wait until three headers have omitted us | Also the three turns that are fixed after we have gone | Six heights for every restart, a new message, and a rule by which `heard` omits a validator that votes |

We took the second. The turns that it leaves are cheap: nothing has been fetched for them, and a proposer without a session that has not voted is given up after 50 ms.

It waits for a turn only if the others are a quorum without it. Otherwise no moment is better than another, and `barge devnet` would be slow to stop, since all its nodes get the signal together.
It waits for nothing if it cannot commit, and for 5 s at most, since a backlog can last minutes.

A leaving node says `stalled`, so that `/readyz` fails. We first meant to set `cannot_commit`, but the connectors take that for a chain that is down, and a rollup may then pay for its parent chain.
